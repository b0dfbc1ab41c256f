#pragma once

#include "core/console/receipt_board.h"
#include "core/log/log.h"

namespace emberline {

inline constexpr const char* receipts_key = "receipts";

// A target's side of receipts. Every notice floods the mesh, so it gathers its news into as few as it can.
class ReceiptWriter {
public:
    ReceiptWriter(NodeId self, const Log& log, const Records& records, WriteQueue& writes);

    // Looks for newly delivered entries that name this node.
    void on_log_changed(Instant now);
    void report(Instant now, EntryOutcome outcome);
    // The mesh remembers a notice that this node's disk may have forgotten.
    void hear_own(Instant now, const Notice& notice);

    [[nodiscard]] std::optional<Instant> next_deadline() const { return due_; }
    // The next notice, if one is due.
    [[nodiscard]] std::optional<Notice> take_notice(Instant now);
    // The last notice, which a power cut may have stopped from spreading.
    [[nodiscard]] const std::optional<Notice>& last_notice() const { return last_; }

private:
    void recover(ByteView record);
    void save();
    void schedule(Instant soonest);

    NodeId self_;
    const Log& log_;
    WriteQueue& writes_;
    ReceiptSheet known_;        // its outcomes are oldest first, and may be more than one notice carries
    std::size_t unposted_ = 0;  // the newest outcomes, which no notice has carried yet
    bool has_news_ = false;
    bool may_repeat_ = false;
    std::uint64_t version_ = 0;
    std::optional<Notice> last_;
    std::optional<Instant> posted_;
    std::optional<Instant> due_;
};

}  // namespace emberline
