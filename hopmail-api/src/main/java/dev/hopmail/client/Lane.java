package dev.hopmail.client;

/**
 * An outside sender's numbered stream of mail to one agent.
 *
 * @param epoch names this opening, and is never reused within an era
 * @param last the last number saved when it was opened; the next message is {@code last + 1}
 * @param era the cluster's when it was opened, or 0 if that is not known. In any other era the lane is fenced
 */
public record Lane(String sender, String agent, long epoch, long last, long era) {
    public Lane(String sender, String agent, long epoch, long last) {
        this(sender, agent, epoch, last, 0);
    }
}
