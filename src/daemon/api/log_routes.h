#pragma once

#include "daemon/api/cursor_check.h"
#include "daemon/api/held_requests.h"
#include "daemon/api/inbox_place.h"
#include "daemon/host/own_topics.h"
#include "daemon/logbook/logbook.h"

namespace emberline {

// Whether a node should refuse a request that needs the present log. `stale=true` takes whatever it has.
[[nodiscard]] std::optional<HttpResponse> refusal_until_caught_up(const Node& node,
                                                                  const QueryOptions& options);

// /v1/log and /v1/inbox. A reader is only a cursor into the saved log, so it cannot hold the node up.
class LogRoutes {
public:
    LogRoutes(NodeHost& host, const Logbook& logbook, OwnTopics& own);

    void read(const HttpRequest& request, const ExchangePointer& exchange);
    void read_inbox(const HttpRequest& request, const ExchangePointer& exchange);
    void report(const HttpRequest& request, const std::string& entry, Outcome outcome,
                const ExchangePointer& exchange);
    void on_log_changed(Instant now);

private:
    struct Reader {
        ExchangePointer exchange;
        EntryName start;               // what the client says it has read
        std::optional<LogIndex> next;  // nothing: wherever the log begins
        LogIndex last = 0;
        std::uint64_t entries_left = 0;
        bool follows = false;
        std::optional<InboxPlace> inbox;
        std::string serves;             // the one topic that it carries out; empty for all
        bool takes_superseded = false;  // those that may be the unit's safe action
        bool trusts_node = false;       // to give it no unsafe command that may be outdated
        bool began_in_arrears = false;
        bool is_held = false;  // it is owed such a one
        bool is_polled = false;
        bool may_wait = false;                    // as in Interest
        std::optional<LogIndex> newest_unjudged;  // of those that an inbox has left out
        LogIndex incident_began_at = 0;           // when the reading began
        bool with_record = false;
        bool begun = false;
        bool has_waited = false;
        bool busy = true;
        WallClock::time_point clock_read;
        // What the log had when a filtered reading began is searched. Later entries are read one by one.
        EntryFilter filter;
        std::optional<EntrySearch> search;
        bool stuck = false;      // at an entry that it cannot read
        bool is_unsure = false;  // since the filter doubts it, or one that is to come
        bool has_news = false;   // the log has changed since it last tried
    };
    using ReaderPointer = std::shared_ptr<Reader>;
    struct Reporter {
        ExchangePointer exchange;
        LogIndex index = 0;
        Outcome outcome{};
        std::string reason;
        std::optional<TakenReport> taken;
    };

    void answer_once_saved(const Reporter& reporter) const;

    void begin(Reader wanted, const QueryOptions& options);
    void choose_start(Reader& reader, std::optional<std::uint64_t> tail) const;
    // False until the search is finished.
    [[nodiscard]] bool skip_to_match(Reader& reader);
    void advance_soon(const ReaderPointer& reader);
    void advance(const ReaderPointer& reader, Instant now);
    void send_part(const ReaderPointer& reader, Instant now);
    static void wait_before_beginning(const ReaderPointer& reader);
    void stream_part(const ReaderPointer& reader, std::string lines, bool stuck, Instant now);
    // Runs `task` with the reader's last reading of the clock, or with a new one if that is stale.
    void with_clock(const ReaderPointer& reader, Instant last_read, std::function<void(Instant)> task);
    [[nodiscard]] std::vector<service::Delivery> take_entries(Reader& reader, Instant now);
    [[nodiscard]] std::vector<service::Delivery> take_owed(Reader& reader, Instant now);
    // The node knows of entries that it has yet to fetch, or to deliver once it has fetched them.
    [[nodiscard]] bool is_in_arrears(Instant now);
    [[nodiscard]] bool is_for_inbox(Reader& reader, const Entry& entry, Instant now);
    [[nodiscard]] std::string lines_of(Reader& reader, const std::vector<Entry>& entries, Instant now);
    void finish(const ReaderPointer& reader, Instant now);
    [[nodiscard]] std::optional<LogIndex> newest_live(Instant now, LogIndex last) const;
    [[nodiscard]] std::optional<HttpResponse> obstacle(const Reader& reader) const;
    [[nodiscard]] bool is_behind(const Reader& reader) const;

    NodeHost& host_;
    const Logbook& logbook_;
    OwnTopics& own_;
    // A reader that got no answer for a while can tell by this whether the node restarted, or only stood
    // still.
    std::string run_ = std::to_string(WallClock::now().time_since_epoch().count());
    LogIndex arrears_end_ = 0;
    HeldRequests<Reader> readers_{log_readers_max};
    HeldRequests<Reporter> reporters_{reporters_max};
};

}  // namespace emberline
