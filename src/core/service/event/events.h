#pragma once

#include "core/base/random.h"
#include "core/replica/gossip_store.h"
#include "core/service/event/saved_events.h"
#include "core/service/event/unread_bulletins.h"
#include "core/service/proof/trust.h"

namespace emberline {

// One node's part in events. It repeats its own until a bulletin names them, and passes bulletins on. A
// console keeps all that it hears, and puts those that came to it in bulletins.
//
// Unicast needs a way that is known and right. So a unit that stays unanswered also floods an appeal, which
// gets wherever a command does. A console that cannot save what it hears floods a plea each minute, and the
// others tell it all again once it is back in the order, however late that is.
class Events {
public:
    struct Host {
        const NodeConfig& config;
        const Trust& trust;
        WriteQueue& writes;
        GossipStore& gossip;
        std::function<Stamp(Instant)> mesh_time;
        std::function<LogIndex()> tip;
        std::function<LogIndex()> incident_began_at;
        std::function<std::optional<Duration>(Instant, LogIndex)> age_max;  // of an entry, on this clock
        std::function<std::optional<Instant>()> log_evidence;               // as in HealthReport
        std::function<std::vector<NodeId>()> consoles;  // to which a way is known, nearest first
        std::function<std::vector<NodeId>()> admitted;  // all the consoles of the view
        // Other consoles: those that ask for admission, and neighbours, with their boots.
        std::function<std::map<NodeId, BootId>()> outsiders;
        std::function<bool(Instant, NodeId console, const TargetReceipt&)> unicast;
        std::function<void(Instant, ByteView)> on_appeal = [](Instant, ByteView) {};  // its own too
    };

    Events(Host host, const Records& records, Seed seed, Instant now);

    // Nothing if too many wait. Throws InputError unless `text` is a short text.
    std::optional<RaisedEvent> raise(Instant now, const std::string& text);
    void hear(Instant now, const TargetReceipt& sealed);
    void hear(Instant now, const Notice& notice);
    // Floods an appeal that a unit of another history has made.
    void take_up(Instant now, ByteView appeal);
    // A halted console answers no event, since the consoles that work would then never get it.
    void set_halted(Instant now, bool is_halted);
    void on_timer(Instant now);
    [[nodiscard]] std::optional<Instant> next_deadline() const { return deadline_; }

    // It tells no more of what it has heard, and sends those of its own again. See event_trial.h.
    void start_over(Instant now, const SavedEvents& raised);
    void send_again(Instant now, const SavedEvents& raised);
    [[nodiscard]] bool is_halted() const { return is_halted_; }
    [[nodiscard]] std::optional<Instant> log_evidence() const { return host_.log_evidence(); }
    [[nodiscard]] const SavedEvents& waiting() const { return own_; }
    [[nodiscard]] bool is_waiting(EventId id) const;
    // At a console, in the order in which they came. If `after` is among them, only the later ones.
    [[nodiscard]] std::vector<HeardEvent> heard(Instant now, std::optional<EventCursor> after);

private:
    void send_due(Instant now);
    [[nodiscard]] bool send(Instant now, const SavedEvents::Item& item) const;
    [[nodiscard]] bool needs_another(const SavedEvents::Item& own);
    void appeal_if_due(Instant now);
    void appeal(Instant now, NodeId console, bool is_hurried);
    [[nodiscard]] Notice blank_appeal(Instant now, bool is_hurried) const;
    [[nodiscard]] bool pass_on(Instant now, const Notice& notice);
    void hear_appeal(Instant now, const Notice& appeal);
    void hear_bulletin(Instant now, const Notice& bulletin);
    void pay_for_bulletins(Instant now);
    void plead_if_due(Instant now);
    void post(Instant now, Bytes body);
    [[nodiscard]] Duration running_time(Instant now);
    void take(Instant now, const UnitEvent& event);
    SavedEvents::Item& keep(Instant now, const UnitEvent& event, AdminNumber orders);
    [[nodiscard]] bool may_be_of_the_revoked(Instant now, const UnitEvent& event, AdminNumber orders) const;
    void follow_orders(Instant now);
    void follow_incident(Instant now);
    void follow_pleaders(Instant now);
    void save_pleaders();
    void read(Instant now, const Notice& proven);
    [[nodiscard]] std::optional<Instant> bulletin_turn() const;
    void post_bulletin(Instant now);
    void retire_bulletins(Instant now);
    void plan(Instant now);

    Host host_;
    Random random_;
    SavedEvents own_;
    SavedEvents heard_;
    UnreadBulletins unread_;
    std::map<NoticeKey, Stamp> bulletins_;  // appeals and pleas too, that stand, with their times
    Instant air_paid_until_;                // by all consoles' bulletins
    Duration lot_{};
    Duration wait_per_event_;
    std::optional<Instant> appeal_due_;
    std::map<NodeId, Instant> appealed_;  // to whom and when last, since events have been waiting
    std::map<NodeId, BootId> outsiders_;  // as last seen
    WriteId bulletins_write_ = 0;         // once it is durable, so is all that bulletins have brought
    std::optional<Instant> plea_due_;
    // Saved: the consoles that may lack what they have listed. With each, when a plea of its last stood.
    std::map<NodeId, Instant> pleaders_;
    LogIndex incident_ = 0;
    AdminNumber orders_ = 0;                       // against which all that it has heard is weighed
    std::optional<Instant> orders_grew_;           // past that
    Instant knows_orders_until_ = Instant::min();  // no other was in the log then
    bool is_halted_ = false;
    Instant awake_at_;
    Duration running_time_{};
    std::optional<Instant> deadline_;
};

}  // namespace emberline
