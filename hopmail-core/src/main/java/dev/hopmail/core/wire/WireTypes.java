package dev.hopmail.core.wire;

import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.BackupAnswer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.call.SiteAnswer;
import dev.hopmail.core.call.SiteRequest;
import dev.hopmail.core.codec.Unions;
import dev.hopmail.core.depot.state.AgentImage;
import dev.hopmail.core.feed.FeedAnswer;
import dev.hopmail.core.feed.FeedRequest;
import dev.hopmail.core.group.ClaimFrame;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.hold.PollFrame;
import dev.hopmail.core.link.FailoverNews;
import dev.hopmail.core.link.TrunkFrame;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.parcel.SegmentFrame;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.StagingRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import java.util.List;
import java.util.Map;

/** Every kind of frame, request, answer and cargo. */
public final class WireTypes implements Unions {
    @Override
    public Map<Class<?>, List<Class<?>>> alternatives() {
        return Map.of(
                // Tags: log 1 to 29, calls 30 to 39, peers 40 to 69, uplinks 70 to 109, roster 110 on, trunks 130 on.
                Frame.class,
                        List.of(
                                LogFrame.class,
                                CallFrame.class,
                                GroupFrame.class,
                                ClaimFrame.class,
                                RosterFrame.class,
                                DistrictFrame.class,
                                HoldFrame.class,
                                PollFrame.class,
                                RouteFrame.class,
                                ParcelFrame.class,
                                SegmentFrame.class,
                                HostFrame.class,
                                DepotFrame.class,
                                FailoverNews.class,
                                TrunkFrame.class),
                // Tags of requests and of answers: servers 1 to 19, agents 20 to 49, roster 50 to 99, backups 100 to
                // 109, restores 110 on.
                Request.class,
                        List.of(
                                ServerRequest.class,
                                BackupRequest.class,
                                RosterRequest.class,
                                SupervisorRequest.class,
                                StagingRequest.class,
                                SiteRequest.class,
                                HoldRequest.class,
                                AgentRequest.class,
                                FeedRequest.class),
                Answer.class,
                        List.of(
                                ServerAnswer.class,
                                BackupAnswer.class,
                                RosterAnswer.class,
                                HoldAnswer.class,
                                SiteAnswer.class,
                                AgentAnswer.class,
                                FeedAnswer.class),
                Cargo.class, List.of(Newborn.class, AgentImage.class));
    }
}
