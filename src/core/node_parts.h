// The inside of a Node: its parts, and what passes between them.
#pragma once

#include "core/health/health.h"
#include "core/ip/gateway.h"
#include "core/link/history_caller.h"
#include "core/node.h"
#include "core/replica/order/order.h"
#include "core/service/admin/revocation.h"
#include "core/service/census/unit_watch.h"
#include "core/service/console/console.h"
#include "core/service/console/late_signer.h"
#include "core/service/event/event_trial.h"
#include "core/service/read/incidents.h"
#include "core/service/read/judge.h"
#include "core/service/read/shared_past.h"
#include "core/service/receipt/receipts.h"
#include "core/service/roster/installation.h"
#include "core/service/roster/node_roster.h"
#include "core/status/open_at_sign_off.h"
#include "core/status/status_words.h"

namespace emberline {

class Node::Parts final : public NoticeFeed {
public:
    Parts(NodeConfig config, Recovered recovered, const LogReader& reader, Random random, Instant now,
          TransportFactory transport, IpLinks links);

    [[nodiscard]] const GossipStore& gossip_store() const override { return gossip_store_; }
    void hear_notice(Instant now, const Notice& notice) override;
    void hear_receipt(const TargetReceipt& receipt) override {
        receipt.word == TargetReceipt::Word::event ? events_.hear(latest_, receipt) : receipts_.hear(receipt);
    }

private:
    friend class Node;

    enum class SignOff : std::uint8_t { no, draining, leaving };

    // Ends every event of the transport's. One that brings no news gets no further than these comparisons.
    void follow_up(Instant now) {
        latest_ = now;
        if (now >= next_look_ || histories_.has_news()) {
            look_at_health(now);
        }
        const bool has_carried = gateway_ && gateway_->step(now);
        if (order_.step(now) || has_carried || log_.needs_step() || revocation_.has_news()) {
            spread_changes(now);
        }
    }
    // Ends every other event.
    void follow_up_change(Instant now);
    void spread_changes(Instant now);
    void follow_log(Instant now);
    void look_at_health(Instant now);
    void run_timers(Instant now);
    // The earliest timer above the transport.
    [[nodiscard]] std::optional<Instant> own_deadline() const;

    // These are in node_meaning.cpp.
    [[nodiscard]] OwnLog own_log();
    void on_entry(LogIndex index, const StoredEntry& entry);
    void hear_authority(const Notice& notice);
    void recall_own_unchecked();
    [[nodiscard]] bool knows_standing(LogIndex index, const StoredEntry& stored) const;
    void check_own_entries();
    [[nodiscard]] CommandUpdate as_told(CommandUpdate progress) const;
    [[nodiscard]] std::vector<CommandUpdate> take_updates();
    void tell_of_skipped_commands();
    void sign_late();
    void look_at_meaning();

    // These are in node_history.cpp.
    [[nodiscard]] std::optional<std::string> begin_history(Instant now, const History& history,
                                                           std::span<const Bytes> enclosed);
    [[nodiscard]] HistoryCaller::Host history_caller_host();
    [[nodiscard]] bool must_hesitate(Instant now) const;
    [[nodiscard]] LogPosition told_position();
    [[nodiscard]] HistoryWatch::Stake stake(Instant now);
    [[nodiscard]] std::optional<Instant> order_worked(Instant now, Stamp mesh_time) const;
    void follow_history(Instant now);
    void enter_history(Instant now, const History& history, LogPosition kept);
    void start_carriers(Instant now, Stamp time);
    void save_air(Bytes record);

    // These are in node_units.cpp.
    [[nodiscard]] Receipts::Host receipts_host();
    [[nodiscard]] std::optional<ReceiptDesk::Host> desk_host();
    [[nodiscard]] std::map<NodeId, BootId> outside_consoles();
    [[nodiscard]] Events::Host events_host();
    [[nodiscard]] UnitWatch::Host unit_watch_host();
    void hear_boot(NodeId target, const ReceiptSheet& sheet);
    [[nodiscard]] LastCommand fate_of(Entry entry, NodeId unit) const;

    void on_durable(Instant now, WriteId write);
    void on_write_failed(Instant now, WriteId write, std::string cause);
    [[nodiscard]] bool is_halted() const { return log_.is_halted() || order_.is_halted(); }
    [[nodiscard]] std::optional<SubmitResult> obstacle_to_commands() const;

    NodeConfig config_;
    Random random_;
    BootId boot_;
    WriteQueue writes_;
    Trust trust_;
    Verifier verifier_;
    Incidents incidents_;
    Log log_;
    GossipStore gossip_store_;
    NodeRoster roster_;
    Receipts receipts_;
    UnitWatch unit_watch_;
    Events events_;
    EventTrial event_trial_;
    // Every event touches these, so they lie together: a simulator meets each node with a cold cache.
    std::unique_ptr<Console> console_;         // null at a relay
    std::unique_ptr<LateSigner> late_signer_;  // likewise
    Revocation revocation_;
    SharedPast shared_past_;
    Order order_;
    Timekeeper time_;
    Health health_;
    HistoryWatch histories_;
    HistoryCaller history_caller_;
    // These three last for one history.
    std::optional<ForkWatch> forks_;
    std::unique_ptr<ip::Gateway> gateway_;  // null without IP links
    std::unique_ptr<Transport> transport_;
    Instant latest_;  // the last event's time
    Instant next_look_;
    std::optional<Instant> retry_at_;  // no write leaves before then
    std::optional<Send> send_;

    TransportFactory make_transport_;
    bool has_links_;
    Bytes air_;  // what the transport has left for the next
    Troubles troubles_;
    Installation installation_;
    ProofWait proof_wait_;
    service::Judge judge_;
    std::map<LogIndex, StoredEntry> own_unchecked_;  // the console has not been told of these yet
    std::set<Ticket> told_pending_;  // they are in the order, and their last updates did not say so
    Duration retry_delay_{};
    SignOff sign_off_ = SignOff::no;
    OpenAtSignOff open_at_sign_off_;
};

}  // namespace emberline
