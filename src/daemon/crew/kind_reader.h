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

// Why a reading may lack entries.
enum class Doubt : std::uint8_t {
    none,
    behind,      // the node has not caught up since it started
    incomplete,  // it lacks a part of the incident, cannot judge an entry that others can, or has left some
                 // out
};
// `what` ends the sentence "so it cannot tell ...".
[[nodiscard]] HttpResponse refusal_for(Doubt doubt, std::string_view what);

class KindReader {
public:
    struct Kind {
        EntryFilter filter;
        std::string topic;                                                    // empty for any
        std::uint64_t count_max = std::numeric_limits<std::uint64_t>::max();  // of the filter's, at one look
    };
    using Then = std::function<void(Doubt, Node&, Instant)>;

    // `on_entry` gets those that are proven and apply, in order, and says whether it still has all that
    // matter. After `on_start`, which gets the incident's index, those so far no longer count.
    KindReader(NodeHost& host, Kind kind, std::function<void(LogIndex)> on_start,
               std::function<bool(Entry)> on_entry)
        : host_(host),
          kind_(std::move(kind)),
          on_start_(std::move(on_start)),
          on_entry_(std::move(on_entry)) {}

    // Runs `then` once it has given all that the log has now, and all through `index`. If it cannot read so
    // far, it refuses the request.
    void read(const ExchangePointer& exchange, LogIndex index, const Then& then);
    [[nodiscard]] LogIndex through() const { return through_.index; }

private:
    [[nodiscard]] Doubt doubt() const;
    void await(const ExchangePointer& exchange, LogIndex index, WallTime since, const Then& then);
    void advance(Node& node, Instant now);
    void take(std::vector<Entry> checked);

    NodeHost& host_;
    Kind kind_;
    std::function<void(LogIndex)> on_start_;
    std::function<bool(Entry)> on_entry_;
    std::optional<LogIndex> incident_;
    LogPosition through_;
    std::optional<LogIndex> caught_up_at_;  // no reading ends before it
    std::optional<EntrySearch> search_;
    LogPosition search_end_;
    bool is_checking_ = false;
    bool is_searching_ = false;
    bool has_left_out_ = false;
    std::optional<WallTime> doubted_at_;
    WallTime moved_at_;
};

}  // namespace emberline
