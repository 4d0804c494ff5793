package dev.hopmail.api.json;

import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;

/** A factory keeps thousands of the keys that it has parsed, however long. This one keeps only those of small documents. */
final class ForgetfulFactory extends JsonFactory {
    private static final long serialVersionUID = 1;
    private static final int SMALL_BYTES = 1 << 10;

    ForgetfulFactory(JsonFactoryBuilder settings) {
        super(settings);
    }

    @Override
    public JsonParser createParser(ObjectReadContext context, byte[] json) {
        return json.length <= SMALL_BYTES ? super.createParser(context, json) : copy().createParser(context, json);
    }
}
