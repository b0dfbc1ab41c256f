#pragma once

#include "daemon/api/held_requests.h"
#include "daemon/api/query_options.h"
#include "daemon/host/node_host.h"
#include "daemon/logbook/logbook.h"

namespace emberline {

// Whether a node should refuse a request that needs the present log. `stale=true` takes whatever it has.
[[nodiscard]] std::optional<HttpResponse> refusal_until_caught_up(const Node& node,
                                                                  const QueryOptions& options);

// /v1/log. A reader is only a cursor into the saved log, so it cannot hold the node up.
class LogRoutes {
public:
    LogRoutes(NodeHost& host, const Logbook& logbook) : host_(host), logbook_(logbook) {}

    void read(const HttpRequest& request, const ExchangePointer& exchange);
    void report(const HttpRequest& request, LogIndex index, Outcome outcome, const ExchangePointer& exchange);
    void on_log_changed(Instant now);

private:
    struct Reader {
        ExchangePointer exchange;
        std::optional<LogIndex> next;  // nothing: wherever the log begins
        LogIndex last = 0;
        std::uint64_t entries_left = 0;
        bool follows = false;
        bool awaits_time = false;  // at an entry with an expiry
        std::optional<DoubtLimit::Spell> spell;
        bool with_record = false;
        bool begun = false;
        bool has_waited = false;
        bool busy = true;
        WallClock::time_point clock_read;
        // What the log had when a filtered reading began is searched. Later entries are read one by one.
        EntryFilter filter;
        std::optional<EntrySearch> search;
        LogIndex searched_through = 0;
        bool stuck = false;       // at an entry that it cannot read
        bool lacks_time = false;  // which is why
        bool is_unsure = false;   // or the filter doubts it, or one that is to come
        bool has_news = false;    // the log has changed since it last tried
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

    void choose_start(Reader& reader, std::optional<std::uint64_t> tail) const;
    // False until the search is finished.
    [[nodiscard]] bool skip_to_match(Reader& reader);
    void advance_soon(const ReaderPointer& reader);
    void advance(const ReaderPointer& reader, Instant now);
    void send_part(const ReaderPointer& reader, Instant now);
    void wait_before_beginning(const ReaderPointer& reader);
    void stream_part(const ReaderPointer& reader, std::string lines, bool stuck, Instant now);
    // Runs `task` with the reader's last reading of the clock, or with a new one if that is stale.
    void with_clock(const ReaderPointer& reader, Instant last_read, std::function<void(Instant)> task);
    [[nodiscard]] std::vector<UncheckedEntry> take_entries(Reader& reader, Instant now);
    [[nodiscard]] bool must_await_time(Reader& reader, const Entry& entry, Instant now) const;
    // It gives back to the reader those that must wait.
    [[nodiscard]] std::string lines_of(Reader& reader, const std::vector<Entry>& entries, Instant now) const;
    [[nodiscard]] std::optional<HttpResponse> obstacle(const Reader& reader) const;
    [[nodiscard]] bool is_behind(const Reader& reader) const;
    [[nodiscard]] bool refuse_other_mesh(const std::optional<std::string>& mesh, Exchange& exchange) const;

    NodeHost& host_;
    const Logbook& logbook_;
    HeldRequests<Reader> readers_{log_readers_max};
    HeldRequests<Reporter> reporters_{reporters_max};
};

}  // namespace emberline
