#pragma once

#include <functional>
#include <set>

#include "core/service/admin/admin_record.h"
#include "core/service/console/command_book.h"
#include "core/service/console/log_search.h"
#include "core/service/proof/prover.h"

namespace emberline {

// Decides which of a console's commands is stamped next, and which never will be. docs/operators/commands.md
// has the rules.
class CommandQueue final : public OrderQueue {
public:
    // Of a delivered entry, or the last skipped one. Nothing for any other, or while it is being refilled.
    using HashReader = std::function<std::optional<LogHash>(LogIndex)>;

    CommandQueue(CommandBook& book, LogSearch search, HashReader hash_at,
                 std::function<bool()> log_withholds_entries, const WriteQueue& writes, Prover prover,
                 int slowdown);

    // Why there is no room for one more.
    [[nodiscard]] std::optional<SubmitResult> check_room(bool urgent) const;
    // Takes a command that is new in the book.
    void add(BookedCommand& command);
    // The log has the command at this stamp, from another boot or an earlier try.
    void accept_as_logged(BookedCommand& command, Stamp stamp);
    // The log shows that its key belongs to another command.
    void reject(BookedCommand& command);
    // The log has an entry with no tag that may be this command's.
    void note_lookalike(BookedCommand& command);
    // It waits no longer for its condition's index, unless it may be a retry.
    void stop_holding(Ticket ticket);
    // Call it about once a second. Mesh time has kept pace with real time after `unbroken`.
    void set_mesh_time(Instant now, Stamp present, std::optional<Stamp> unbroken);
    // Likewise, with TrustedTime::known_break() and last_landing().
    void set_order_time(Stamp commit_point, Stamp last_break, Stamp last_landing = 0) {
        order_time_ = {commit_point, last_break, last_landing};
    }
    void on_roster_outdated() { is_outdated_ = true; }
    // Moves a command's submission later, never earlier, and its expiry with it.
    void postdate(Ticket ticket, Instant submitted);
    void expire(Instant now);
    [[nodiscard]] std::optional<Instant> next_expiry() const;
    void on_timer(Instant now);
    [[nodiscard]] std::optional<Instant> next_deadline() const;
    void on_log_changed();
    // The log has forked, so nothing more is stamped or called accepted.
    void halt() { halted_ = true; }
    void resume(Instant now);

    void on_admitted(Instant now, std::optional<CommandId> last) override;
    [[nodiscard]] bool has_next() const override;
    [[nodiscard]] std::optional<Draft> stamp_next(Instant now, CommandId id, StampingRoom room) override;
    void on_accepted(Instant now, Stamp through) override;
    void on_clock(Stamp clock, Stamp stable) override;
    void on_dropped(Instant now) override;

    [[nodiscard]] std::size_t queued() const override {
        return waiting_.size() + too_late_.size() + inherited_.size();
    }
    [[nodiscard]] std::size_t pending() const { return pending_.size(); }
    // It has seen every entry that the log has under its id, or can still get.
    [[nodiscard]] bool knows_own_entries() const { return admitted_ && !search_.has_hole(); }
    [[nodiscard]] bool has_lost_accepted() const { return search_.has_lost_accepted(); }
    // The log may have it already, and this console has yet to look.
    [[nodiscard]] bool awaits_search(const BookedCommand& command) const;
    [[nodiscard]] bool awaits_index(Ticket ticket) const { return early_.contains(ticket); }

private:
    struct UrgentFirst {
        // A new console's commands count only after the order that names it, so that goes before them all.
        static auto rank(const BookedCommand* command) {
            const Submission& submission = command->submission;
            return std::tuple{!submission.urgent, !(submission.urgent && has_admin_mark(submission.payload)),
                              command->sequence};
        }
        bool operator()(const BookedCommand* left, const BookedCommand* right) const {
            return rank(left) < rank(right);
        }
    };

    struct UrgentToZone {
        Ticket ticket = 0;
        NameCode zone = 0;
    };

    struct Countermand {
        std::uint64_t sequence = 0;
        Ticket ticket = 0;
        auto operator<=>(const Countermand&) const = default;
    };

    struct MeshTime {
        Instant read;
        Stamp present = 0;
        std::optional<Stamp> unbroken;
    };

    struct OrderTime {
        Stamp commit_point = 0;
        Stamp last_break = 0;
        Stamp last_landing = 0;
    };

    [[nodiscard]] BookedCommand* next() const;
    [[nodiscard]] bool is_held(const BookedCommand& command) const;
    [[nodiscard]] BookedCommand* first_before(BookedCommand& command) const;
    [[nodiscard]] bool may_be_retry(const BookedCommand& command) const;
    [[nodiscard]] bool is_past_log(const BookedCommand& command) const;
    [[nodiscard]] bool is_after_other_boots(const BookedCommand& command) const;
    [[nodiscard]] Stamp mesh_time_at(Instant instant) const;
    [[nodiscard]] Stamp mesh_time_when_sent(const BookedCommand& command) const;
    [[nodiscard]] Entry entry_to_send(Instant now, Duration ahead, Stamp lead,
                                      const BookedCommand& command) const;
    [[nodiscard]] std::vector<NameCode> zones_that_passed(const BookedCommand& command) const;
    [[nodiscard]] OvertakenNames overtaken_by(const BookedCommand& urgent) const;
    void queue_key_lists(Instant now, std::vector<Bytes> lists);
    [[nodiscard]] bool is_spared(const BookedCommand& routine, const BookedCommand& urgent) const;
    [[nodiscard]] bool follows_one_as_old(const BookedCommand& urgent) const;
    void recall_overtaken(BookedCommand& urgent);
    [[nodiscard]] std::optional<Ticket> urgent_it_may_follow(const BookedCommand& command) const;
    [[nodiscard]] bool has_searched() const { return admitted_ && search_.has_seen_all(); }
    [[nodiscard]] bool is_in_no_log(const BookedCommand& command) const;
    void check_hash(BookedCommand& command);
    void renew_patience(Instant now);
    void enqueue(BookedCommand& command);
    void dequeue(BookedCommand& command);
    void give_up(BookedCommand& command, CommandState ending);
    void set_aside_expiring(Instant stamp_time);
    void settle_doubts();
    void drop_if_overtaken_before(BookedCommand& command);
    void drop_all_overtaken_before();
    void stop_gathering_if_full(Instant now);
    void claim_targets(const BookedCommand& command);
    void settle_claims();
    void note_countermand(const BookedCommand& urgent);
    void cancel_overtaken_by(BookedCommand& urgent);
    void accept_through(const CommandId& last);
    void send_again(Instant now, BookedCommand& command);

    CommandBook& book_;
    LogSearch search_;
    HashReader hash_at_;
    std::function<bool()> log_withholds_entries_;
    const WriteQueue& writes_;
    Prover prover_;
    int slowdown_;  // as RadioTiming's: expiries and waits are in real time
    // Queued in an earlier boot. An old disk may show a delivered command so: only admission can tell.
    std::vector<BookedCommand*> inherited_;
    std::set<BookedCommand*, UrgentFirst> waiting_;  // in no log without their tags
    std::set<BookedCommand*> too_late_;              // never sent, and waiting only to expire
    std::map<std::pair<Instant, Ticket>, BookedCommand*> expiries_;
    // The log lacks their conditions' entries. Each waits until then, unsaved unless it may be a retry.
    std::map<Ticket, Instant> early_;
    // Urgent commands that will overtake older ones, once it is clear that they are neither retries nor
    // refused.
    std::set<Ticket> claims_;
    // Those that the log has or may get, by sequence. An accepted one stands for all before it to its zone.
    std::map<std::uint64_t, UrgentToZone> urgent_to_zones_;
    // The newest urgent command to each zone. It counts against older ones even if it never goes out.
    std::map<NameCode, Countermand> countermanded_zones_;
    std::deque<BookedCommand*> pending_;   // all of one source, by stamp
    std::optional<Instant> gather_until_;  // nothing is stamped meanwhile, so that a pack can fill
    Instant latest_;                       // the last time that it was told
    std::uint64_t admissions_ = 0;
    // The last admission that showed commands of another boot's, and the stamp of their last.
    std::uint64_t others_seen_in_ = 0;
    Stamp others_last_stamp_ = 0;
    MeshTime mesh_time_;
    OrderTime order_time_;
    std::optional<Stamp> first_trusted_;  // mesh time, when this boot first knew it
    std::optional<Stamp> first_clock_;    // of this admission
    Stamp clock_ = 0;
    Stamp stable_ = 0;
    bool doubts_await_voters_ = false;  // spares a pass over the book each time that `stable_` moves
    bool admitted_ = false;
    bool halted_ = false;
    std::optional<std::optional<CommandId>> admitted_while_halted_;  // with that last command
    bool is_outdated_ = false;  // a zone may have other members than the roster says
};

[[nodiscard]] SubmitResult refused(Refusal refusal, std::string reason);

}  // namespace emberline
