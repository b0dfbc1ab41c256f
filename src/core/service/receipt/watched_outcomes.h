#pragma once

#include <map>

#include "core/entry/entry.h"
#include "core/service/receipt/receipt_board.h"

namespace emberline {

// The outcomes that somebody at a console looks at, of entries for which it has no ticket. Any console may
// ask for them. An answer is a flood that serves them all, so they take turns, and let a census go first.
class WatchedOutcomes {
public:
    static constexpr std::size_t entries_max = 256;  // past this, the one that was looked at longest ago goes
    static constexpr std::size_t prompt_max = 16;    // so few cost less than a census
    static constexpr std::chrono::minutes life{2};   // of a look

    // The mesh's time, and that at which its last finished census was called.
    struct Times {
        Stamp mesh_time = 0;
        Stamp census = 0;
    };

    explicit WatchedOutcomes(NodeId self) : self_(self) {}

    // `open` replaces the entry's earlier ones.
    void want(Instant now, Times times, const Entry& entry, std::span<const Receipt> open);
    void hear(NodeId target, const ReceiptSheet& sheet);
    void hear_request(Instant now, const ReceiptRequest& request);  // of another console
    // What sheets have said.
    [[nodiscard]] std::pair<ReceiptState, std::string> heard(const Entry& entry, NodeId target) const;

    using IsInLog = std::function<bool(LogIndex, LogHash)>;
    // Oldest first. It forgets the entries that the log no longer has.
    [[nodiscard]] ReceiptRequest take_open(Instant now, const IsInLog& is_in_log, Duration excess);
    // Of one that take_open() has just given, or any other.
    [[nodiscard]] bool must_wait(Instant now, const OpenReceipt& receipt) const;

private:
    struct Unit {
        ReceiptState state = ReceiptState::unknown;
        std::string reason;
        std::optional<Stamp> wanted_since;  // in that state
    };
    struct Watched {
        LogHash hash = 0;
        NameCode topic = 0;
        Instant until;
        std::map<NodeId, Unit> units;
    };

    void give_way_until(Instant time);

    NodeId self_;
    std::map<LogIndex, Watched> entries_;
    Stamp census_ = 0;
    bool are_few_ = false;
    Instant quiet_until_ = Instant::min();
};

}  // namespace emberline
