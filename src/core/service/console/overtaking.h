#pragma once

#include "core/service/console/precedence.h"

namespace emberline {

// Keeps older commands from following an urgent one at any unit. It takes those units out of this console's
// own tries, and has the log do so to all others, by a countermand.
//
// An urgent command first *claims* its targets, which holds the older ones back. It takes the targets away
// once it is clear that it is not refused, and when it was first given. An older urgent command goes before
// it, and loses targets only if the log has the newer one already.
class Overtaker {
public:
    Overtaker(CommandBook& book, const WaitingLine& line, const OwnLog& log, const Deduplicator& tries);

    // Passes over a command that is routine or has no target.
    void claim(BookedCommand& command);
    // Those that are undecided, or whose countermands the log lacks; oldest first.
    [[nodiscard]] std::vector<BookedCommand*> open_claims();
    void close_claim(BookedCommand& urgent, Claim ending);
    // Its countermand names these too, by an entry of their own if need be.
    void adopt_marks(BookedCommand& urgent, const std::vector<TryMark>& marks);
    // Reopens the dormant claims of the commands that are in the log by now.
    void wake_claims();
    // Lets its claim stand. Gives the commands in the line that have lost all their targets.
    [[nodiscard]] std::vector<BookedCommand*> carry_out(BookedCommand& urgent);
    // Takes from it what the standing claims and the log's countermands do. False if the former leave
    // nothing.
    [[nodiscard]] bool make_way(BookedCommand& command);
    // The countermands of what make_way() has taken by the keys' dates. Another console may hold a try of it.
    [[nodiscard]] std::vector<Entry> take_owed_by_date();
    // Whether the log's countermands leave anything of it.
    [[nodiscard]] bool log_leaves_a_target(CommandRecord command) const;
    // For one that the log has cancelled. Its receipts say so only where a countermand is known to reach.
    void note_taken_by_log(CommandRecord& command) const;

    [[nodiscard]] bool holds(const BookedCommand& routine) const;
    // Whether the unread part of the log may have a later urgent command, and this urgent one must know that.
    // The log can only void it whole, so without patience it waits only if that would be too much.
    [[nodiscard]] bool awaits_later_urgent(const BookedCommand& command, bool has_read_log,
                                           bool is_patient) const;
    // To them all, if only by a rough date. That costs it less than to let them pass.
    [[nodiscard]] bool can_yield_in_haste(const BookedCommand& command) const;
    // Keeps the entry from the units and zones of the urgent commands that passed it. False, and the command
    // loses all its targets, if it has no room for that.
    [[nodiscard]] bool keep_clear(BookedCommand& command, Entry& entry) const;

    enum class Naming : std::uint8_t {
        unstamped,  // for its own entry, which follows this console's other stamps
        all,
        overtaken,  // only those that were open when it came
    };
    // The marks of its countermand.
    [[nodiscard]] std::set<TryMark> marks_of(const BookedCommand& urgent, Naming naming) const;
    // Whether the entry that this console made of it names all that it must.
    [[nodiscard]] bool rides_whole(const BookedCommand& urgent) const;
    [[nodiscard]] bool owes_countermand() const;
    // Closes the claim of one whose own try has ended. Gives what the log lacks of its countermand, with no
    // limit on `overtaken`.
    [[nodiscard]] Entry hand_over_claim(BookedCommand& urgent);

private:
    // The later urgent commands that another console may put into the log before this urgent one.
    [[nodiscard]] std::vector<Passer> rivals_of(const BookedCommand& command) const;
    [[nodiscard]] bool can_yield_to_all(const BookedCommand& command) const;
    [[nodiscard]] std::vector<TryMark> yielding_marks(const BookedCommand& command) const;
    [[nodiscard]] std::vector<Passer> binding_passers(const BookedCommand& command) const;
    // Less those of this console's own urgent commands.
    [[nodiscard]] std::vector<Entry> logged_countermands(const CommandRecord& command,
                                                         const std::vector<Passer>& own) const;
    // The urgent entries that its client gave after it, by their keys' dates. The log does not judge by
    // those.
    [[nodiscard]] std::vector<Entry> later_by_date(const CommandRecord& command) const;
    [[nodiscard]] std::vector<NodeId> units_of(const Entry& countermand) const;
    // False if nothing is left of it.
    [[nodiscard]] bool take_units(CommandRecord& command, const std::vector<Entry>& countermands) const;
    [[nodiscard]] bool take_targets(BookedCommand& command, Ticket urgent_ticket);
    [[nodiscard]] std::optional<Passer> logged_cover_of(const BookedCommand& urgent) const;

    CommandBook& book_;
    const WaitingLine& line_;
    const OwnLog& log_;
    const Deduplicator& tries_;
    Precedence precedence_{book_, line_, log_, tries_};
    std::map<std::uint64_t, Ticket> open_;  // by sequence
    std::deque<Ticket> dormant_;
    std::vector<Entry> owed_by_date_;
    LogIndex woken_at_ = 0;
};

void withdraw_all_targets(CommandRecord& command);

}  // namespace emberline
