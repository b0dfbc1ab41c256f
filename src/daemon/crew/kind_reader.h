// Follows the entries of one kind in the present incident. It goes by the log's links, so it reads few
// others, and each only once.
#pragma once

#include "daemon/host/node_host.h"
#include "daemon/http/exchange.h"

namespace emberline {

// Every console can check a signature. A MAC holds only at its targets.
[[nodiscard]] bool is_signed(const Entry& entry);
// Of one that does not apply here: only this node cannot judge or prove it.
[[nodiscard]] bool may_count_elsewhere(const Entry& entry);

class KindReader {
public:
    // It takes up to `count_max` of the newest entries at one look. `on_entry` gets those that are proven and
    // apply, in order. After `on_start`, which gets the incident's index, those so far no longer count.
    KindReader(NodeHost& host, EntryFilter filter, std::uint64_t count_max,
               std::function<void(LogIndex)> on_start, std::function<void(Entry)> on_entry)
        : host_(host),
          filter_(std::move(filter)),
          count_max_(count_max),
          on_start_(std::move(on_start)),
          on_entry_(std::move(on_entry)) {}

    // Runs `then` once it has given all that the log has now, and all through `index`. If it cannot read so
    // far, it refuses the request.
    void read(const ExchangePointer& exchange, LogIndex index,
              const std::function<void(Node&, Instant)>& then);
    [[nodiscard]] LogIndex through() const { return through_.index; }
    // False if this node lacks the incident's start, or cannot judge an entry that others can.
    [[nodiscard]] bool is_whole() const;

private:
    void await(const ExchangePointer& exchange, LogIndex index, WallTime since,
               const std::function<void(Node&, Instant)>& then);
    void advance(Node& node, Instant now);
    void take(std::vector<Entry> checked);

    NodeHost& host_;
    EntryFilter filter_;
    std::uint64_t count_max_;
    std::function<void(LogIndex)> on_start_;
    std::function<void(Entry)> on_entry_;
    std::optional<LogIndex> incident_;
    LogPosition through_;
    std::optional<EntrySearch> search_;
    LogPosition search_end_;
    bool is_checking_ = false;
    std::optional<WallTime> doubted_at_;
    WallTime moved_at_;
};

}  // namespace emberline
