#pragma once

#include "core/clock/pace.h"
#include "core/service/receipt/late_starters.h"
#include "core/service/receipt/own_commands.h"
#include "core/service/receipt/receipt_desk.h"
#include "core/service/receipt/receipt_writer.h"

namespace emberline {

// One node's whole part in receipts: it writes its own, passes the flooded ones on, and at a console takes
// them in. docs/maintainers/receipts.md has the rules.
class Receipts {
public:
    struct Host {
        ReceiptWriter::Host unit;
        GossipStore& gossip;
        std::function<bool(Instant, NodeId console, const TargetReceipt&)> unicast;
        std::function<void(const ReceiptSheet&)> on_sheet_of_own_id;  // it may be a twin's
        std::function<Freshness(Instant, const Entry&)> freshness;
        std::function<bool()> is_caught_up;
        Pace pace;
        LateStarters::Reader read;
        const Incidents& incidents;
    };

    Receipts(Host host, const Records& records, Seed seed);
    Receipts(const Receipts&) = delete;
    Receipts& operator=(const Receipts&) = delete;

    // Once the host can answer. Only a console has a desk.
    void start(Instant now, std::optional<ReceiptDesk::Host> desk);

    void on_log_changed(Instant now);
    void enter_history() { board_.clear(); }
    void hear(Instant now, const Notice& notice);
    void hear(const TargetReceipt& receipt);
    void on_timer(Instant now);
    [[nodiscard]] std::optional<Instant> next_deadline() const;
    // A command of this console may now be waiting for a receipt.
    void watch(Instant now);
    // Call it about once a second.
    void follow_disputes(Stamp since);

    [[nodiscard]] ReceiptWriter& writer() { return writer_; }
    [[nodiscard]] const ReceiptWriter& writer() const { return writer_; }
    [[nodiscard]] ReceiptDesk* desk() { return desk_ ? &*desk_ : nullptr; }
    [[nodiscard]] const ReceiptDesk* desk() const { return desk_ ? &*desk_ : nullptr; }
    [[nodiscard]] const ReceiptBoard& board() const { return board_; }
    [[nodiscard]] const OwnCommands& own_commands() const { return own_commands_; }

private:
    void hear_request(Instant now, const Notice& notice);
    void follow_own_commands(Instant now);
    void offer(Instant now, const Notice& notice);

    Host host_;
    ReceiptBoard board_;
    FloodPace pace_;
    ReceiptWriter writer_;
    OwnCommands own_commands_;
    std::optional<ReceiptDesk> desk_;
    LateStarters late_starters_;
};

}  // namespace emberline
