#include "core/service/console/overtaking.h"

#include <ranges>
#include <utility>

#include "core/service/command/address.h"
#include "core/service/command/command_body.h"
#include "core/service/command/countermand.h"

namespace emberline {

namespace {

// These leave half of an entry's marks to its own countermand.
constexpr std::size_t clearances_max = 24;
constexpr std::size_t yielding_marks_max = 8;
// Of commands that had ended before the urgent one came, and share no target with it, nor can by a change of
// zones. After an overload there are thousands, and each urgent command would wait for its lists of them.
constexpr std::size_t ended_and_passed_max = 16;

constexpr std::size_t dating_room_min = 8;

void tell_date(const Submission& own, Entry& entry) {
    if (own.urgent && own.key_date && !own.targets.empty() && room_for_marks(entry) > dating_room_min) {
        std::ranges::copy(dating_marks(*own.key_date, own.moves), std::back_inserter(entry.overtaken));
        if (own.may_move_both) {
            entry.overtaken.push_back(both_kinds_mark());
        }
    }
}

bool is_to_zone(const CommandRecord& command) {
    return !command.submission.zone.empty();
}

bool names_a_zone(const CommandRecord& command) {
    return is_to_zone(command) || command.submission.named_units;
}

bool may_move_both(const Entry& urgent) {
    return std::ranges::count(urgent.overtaken, both_kinds_mark()) > 0;
}

// The log knows no topics, so what may be a "close" gives way only to a command that surely moves the same.
bool gives_way_by_date(const Submission& older, const Entry& urgent) {
    if (older.moves == Moves::unknown && !older.ends_protection) {
        return !older.urgent;
    }
    const Moves later = given_after(urgent, older.key_date.value()).value();
    return later == older.moves ||
           (older.ends_protection &&
            (!older.first_try || may_move_both(urgent) || (older.may_move_both && later != Moves::unknown)));
}

// Another try of it goes by the roster of its own time.
bool may_come_to_share(const BookedCommand& command, const BookedCommand& urgent) {
    return is_to_zone(command) || command.submission.by_name || is_to_zone(urgent);
}

// What is left of the urgent one would void a retry whole that has no target to leave out for it.
bool is_missed_by(const BookedCommand& command, const BookedCommand& urgent,
                  const std::vector<NodeId>& left) {
    return command.progress.cancelled_by != urgent.progress.ticket &&
           std::ranges::none_of(command.submission.targets,
                                [&](NodeId unit) { return std::ranges::binary_search(left, unit); });
}

bool is_open(Claim claim) {
    return claim == Claim::undecided || claim == Claim::standing;
}

bool binds(const Passer& passer, const BookedCommand& command) {
    const BookedCommand& urgent = passer.urgent;
    if (!command.submission.urgent) {
        return urgent.claim >= Claim::standing;
    }
    const CommandState state = urgent.progress.state;
    const bool is_ahead = state == CommandState::pending || state == CommandState::accepted ||
                          (!is_settled(state) && urgent.sequence < command.sequence);
    return passer.index || (is_ahead && urgent.claim >= Claim::standing);
}

// Nothing if only their entries' times can tell, and its own may be far off.
std::optional<Yields> how_to_yield(const BookedCommand& command, const BookedCommand& later,
                                   const WaitingLine& line) {
    const Submission& own = command.submission;
    if (is_first_try(later) || own.ends_protection ||
        is_earlier(own.key_date, later.submission.key_date).has_value()) {
        return Yields::unless_earlier;
    }
    const bool is_timed =
        line.can_tell_wait(command) && !own.has_unknown_wait && own.waited <= own.lay_unread;
    return is_timed ? std::optional{Yields::if_later} : std::nullopt;
}

// If a countermand has voided its entry, what is left of it may still come.
bool is_in_log(const BookedCommand& command) {
    const CommandUpdate& progress = command.progress;
    return progress.index && !(progress.is_repeat && progress.verdict == Verdict::overridden);
}

bool is_stamped(const BookedCommand& command) {
    const CommandState state = command.progress.state;
    return state == CommandState::pending || (state == CommandState::accepted && !command.progress.index);
}

// False if it has none left.
bool cancel_targets(CommandRecord& command, const auto& is_taken) {
    std::vector<Receipt>& receipts = command.progress.receipts;
    for (Receipt& receipt : receipts) {
        receipt.state = is_taken(receipt.target) ? ReceiptState::cancelled : receipt.state;
    }
    // A condition speaks of all its targets, and the urgent command breaks it. A command to a zone can leave
    // out only so many members.
    const std::size_t left = remaining_targets(command).size();
    if (command.submission.if_quiet_since || left == 0 ||
        (is_to_zone(command) && receipts.size() - left > exceptions_max(command.submission))) {
        withdraw_all_targets(command);
        return false;
    }
    return true;
}

// Its bystanders must not use up the few members that a command to a zone can leave out. A command for
// gates leaves the sirens their "stop".
bool cancel_by_date(CommandRecord& command, const Entry& urgent, std::vector<NodeId> units) {
    if (const Submission& own = command.submission;
        own.moves == Moves::sirens && !may_move_both(urgent) &&
        given_after(urgent, own.key_date.value()) == Moves::gates) {
        std::erase_if(units, [&](NodeId unit) { return std::ranges::binary_search(own.addressees, unit); });
    }
    const auto stands_by = [&](NodeId unit) {
        return is_to_zone(command) && std::ranges::binary_search(command.submission.bystanders, unit);
    };
    const auto is_taken = [&](NodeId unit) {
        return std::ranges::count(units, unit) > 0 && !stands_by(unit);
    };
    if (std::ranges::none_of(remaining_targets(command), is_taken)) {
        return true;
    }
    cancel_targets(command, is_taken);
    if (std::ranges::all_of(remaining_targets(command), stands_by)) {
        withdraw_all_targets(command);
        return false;
    }
    return true;
}

void rest_on_roster(Entry& entry, const BookedCommand& command, NameCode zone) {
    if (std::ranges::count(entry.passed_by, zone) == 0) {
        entry.passed_by.push_back(zone);
    }
    entry.roster_number = command.submission.roster_number;
}

// The roster may yet put any unit in its zone.
void leave_out(const std::set<NodeId>& strangers, const BookedCommand& command, Entry& entry) {
    std::vector<NodeId>& except = entry.zone.value().except;
    if (except.size() + strangers.size() <= exceptions_max(command.submission)) {
        except.insert(except.end(), strangers.begin(), strangers.end());
        std::ranges::sort(except);
    } else {
        // No zone has that name. But any that has passed it has it overridden if its own gains a member.
        rest_on_roster(entry, command, code_of(""));
    }
}

}  // namespace

void withdraw_all_targets(CommandRecord& command) {
    for (Receipt& receipt : command.progress.receipts) {
        receipt.state = ReceiptState::cancelled;
    }
}

Overtaker::Overtaker(CommandBook& book, const WaitingLine& line, const OwnLog& log, const Deduplicator& tries)
    : book_(book), line_(line), log_(log), tries_(tries) {
    for (const auto& [sequence, urgent] : book_.urgent()) {
        if (urgent->claim == Claim::none && !is_settled(urgent->progress.state)) {
            claim(*urgent);  // an earlier release took it
        } else if (is_open(urgent->claim)) {
            open_[sequence] = urgent->progress.ticket;
        } else if (urgent->claim == Claim::dormant) {
            dormant_.push_back(urgent->progress.ticket);
        }
    }
}

void Overtaker::claim(BookedCommand& command) {
    if (book_.urgent().contains(command.sequence)) {
        command.claim = Claim::undecided;
        open_[command.sequence] = command.progress.ticket;
    }
}

std::vector<BookedCommand*> Overtaker::open_claims() {
    std::erase_if(open_, [this](const auto& claim) { return book_.find(claim.second) == nullptr; });
    std::vector<BookedCommand*> claims;
    for (const Ticket ticket : open_ | std::views::values) {
        claims.push_back(book_.find(ticket));
    }
    return claims;
}

void Overtaker::close_claim(BookedCommand& urgent, Claim ending) {
    urgent.claim = ending;
    urgent.has_latecomers = false;
    open_.erase(urgent.sequence);
}

void Overtaker::adopt_marks(BookedCommand& urgent, const std::vector<TryMark>& marks) {
    if (urgent.submission.passed_marks == marks || urgent.adopted_marks == marks ||
        !book_.urgent().contains(urgent.sequence)) {
        return;
    }
    urgent.adopted_marks = marks;
    urgent.has_latecomers |= urgent.progress.state >= CommandState::pending;
    if (urgent.claim == Claim::none) {  // the log answered it, so it has overtaken nothing here
        urgent.submission.passed_marks = marks;
    }
    urgent.claim = urgent.claim == Claim::undecided ? urgent.claim : Claim::standing;
    open_[urgent.sequence] = urgent.progress.ticket;
    book_.save(urgent);
}

void Overtaker::wake_claims() {
    if (std::exchange(woken_at_, log_.state.judged.index) == log_.state.judged.index) {
        return;
    }
    std::erase_if(dormant_, [this](Ticket ticket) {
        BookedCommand* const urgent = book_.find(ticket);
        if (urgent != nullptr && urgent->claim == Claim::dormant && precedence_.passer(*urgent).index) {
            urgent->claim = Claim::standing;
            open_[urgent->sequence] = ticket;
        }
        return urgent == nullptr || urgent->claim != Claim::dormant;
    });
}

bool Overtaker::holds(const BookedCommand& routine) const {
    return !routine.submission.urgent && std::ranges::any_of(open_ | std::views::values, [&](Ticket claim) {
        const BookedCommand* const urgent = book_.find(claim);
        return urgent != nullptr && urgent->claim == Claim::undecided &&
               (is_to_zone(*urgent) || is_to_zone(routine) ||
                takes_a_target(urgent->submission, routine.submission)) &&
               precedence_.is_older(routine, {.urgent = *urgent, .given_from = line_.placed_at(*urgent)});
    });
}

bool Overtaker::take_targets(BookedCommand& command, Ticket urgent_ticket) {
    BookedCommand& urgent = *book_.find(urgent_ticket);
    const auto is_taken = [&](NodeId unit) {
        return takes_unit(urgent.submission, command.submission, unit);
    };
    if (std::ranges::none_of(remaining_targets(command), is_taken)) {
        return true;
    }
    command.progress.cancelled_by = urgent_ticket;
    const bool is_latecomer = command.sequence > urgent.sequence && has_key(command) &&
                              urgent.progress.state >= CommandState::pending;
    if (is_latecomer) {
        urgent.has_latecomers = true;
        urgent.claim = std::min(urgent.claim, Claim::standing);
        open_[urgent.sequence] = urgent_ticket;
    }
    const bool is_listed = urgent.progress.overtook.size() < overtaken_named_max;
    if (is_listed) {
        urgent.progress.overtook.push_back(command.progress.ticket);
    }
    if (is_listed || is_latecomer) {
        book_.save(urgent);
    }
    const bool has_some_left = cancel_targets(command, is_taken);
    if (has_some_left) {
        book_.save(command);
    }
    return has_some_left;
}

std::vector<BookedCommand*> Overtaker::carry_out(BookedCommand& urgent) {
    urgent.claim = Claim::standing;
    const Passer passer = precedence_.passer(urgent);
    std::vector<BookedCommand*> cancelled;
    for (BookedCommand* const command : line_) {
        if (binds(passer, *command) && precedence_.is_older(*command, passer) &&
            !take_targets(*command, urgent.progress.ticket)) {
            cancelled.push_back(command);
        }
    }
    return cancelled;
}

std::vector<Passer> Overtaker::binding_passers(const BookedCommand& command) const {
    std::vector<Passer> binding;
    std::ranges::copy_if(precedence_.passers_of(command), std::back_inserter(binding),
                         [&](const Passer& passer) { return binds(passer, command); });
    return binding;
}

std::vector<Entry> Overtaker::logged_countermands(const CommandRecord& command,
                                                  const std::vector<Passer>& own) const {
    std::vector<Entry> countermands = tries_.countermands_of(command);
    for (const Passer& passer : own) {
        std::erase_if(countermands, [&](const Entry& countermand) {
            return takes_a_target(passer.urgent.submission, command.submission) &&
                   clearance_of(countermand) == clearance_of(entry_of(passer.urgent.submission));
        });
    }
    return countermands;
}

std::vector<NodeId> Overtaker::units_of(const Entry& countermand) const {
    return countermand.zone ? log_.members(countermand) : countermand.targets;
}

bool Overtaker::take_units(CommandRecord& command, const std::vector<Entry>& countermands) const {
    return std::ranges::all_of(countermands, [&](const Entry& countermand) {
        if (countermand.zone && !log_.knows_members(countermand)) {
            return false;
        }
        const std::vector<NodeId> units = units_of(countermand);
        return cancel_targets(command, [&](NodeId unit) { return std::ranges::count(units, unit) > 0; });
    });
}

bool Overtaker::log_leaves_a_target(CommandRecord command) const {
    return take_units(command, tries_.countermands_of(command));
}

void Overtaker::note_taken_by_log(CommandRecord& command) const {
    const std::vector<Entry> countermands = tries_.countermands_of(command);
    if (countermands.empty()) {
        withdraw_all_targets(command);  // release 2.0.0 has cancelled it whole
    }
    for (const Entry& countermand : countermands) {
        std::ignore = take_units(command, {countermand});
    }
}

std::vector<Entry> Overtaker::later_by_date(const CommandRecord& command) const {
    const Submission& own = command.submission;
    if (!own.key_date || (own.first_try && !own.ends_protection)) {
        return {};
    }
    std::vector<Entry> later = log_.repeats.urgent_since(*own.key_date);
    std::erase_if(later, [&](const Entry& urgent) {
        return (own.first_try && tries_.is_own(urgent)) || !gives_way_by_date(own, urgent) ||
               urgent.verdict == Verdict::overridden || (urgent.zone && !log_.knows_members(urgent));
    });
    return later;
}

// One of which the log leaves nothing stays whole, and ends as a retry that the log has cancelled.
bool Overtaker::make_way(BookedCommand& command) {
    const std::vector<Passer> passers = binding_passers(command);
    for (const Passer& passer : passers | std::views::reverse) {
        if (!take_targets(command, passer.urgent.progress.ticket)) {
            return false;
        }
    }
    if (const std::vector<Entry> logged = logged_countermands(command, passers); !logged.empty()) {
        CommandRecord rest = static_cast<const CommandRecord&>(command);
        if (take_units(rest, logged) && rest.progress.receipts != command.progress.receipts) {
            command.progress.receipts = std::move(rest.progress.receipts);
            book_.save(command);
        }
    }
    for (Entry& later : later_by_date(command)) {
        const std::vector<Receipt> before = command.progress.receipts;
        const bool has_some_left = cancel_by_date(command, later, units_of(later));
        if (command.progress.receipts == before) {
            continue;
        }
        std::set<TryMark> marks;
        tries_.add_marks(command, marks);
        later.overtaken.assign(marks.begin(), marks.end());
        owed_by_date_.push_back(std::move(later));
        if (!has_some_left) {
            return false;
        }
        book_.save(command);
    }
    return true;
}

std::vector<Entry> Overtaker::take_owed_by_date() {
    return std::exchange(owed_by_date_, {});
}

std::vector<Passer> Overtaker::rivals_of(const BookedCommand& command) const {
    std::vector<Passer> rivals;
    if (command.submission.urgent) {
        std::ranges::copy_if(precedence_.passers_of(command), std::back_inserter(rivals),
                             [&](const Passer& passer) {
                                 return has_key(passer.urgent) && !binds(passer, command) &&
                                        takes_a_target(passer.urgent.submission, command.submission);
                             });
    }
    return rivals;
}

bool Overtaker::awaits_later_urgent(const BookedCommand& command, bool has_read_log, bool is_patient) const {
    if (!command.submission.urgent) {
        return false;
    }
    if (has_read_log) {  // one that went ahead may yet prove a retry
        return std::ranges::any_of(open_ | std::views::values, [&](Ticket claim) {
            const BookedCommand* const later = book_.find(claim);
            return later != nullptr && later->claim == Claim::undecided &&
                   (later->sequence > command.sequence
                        ? later->id.has_value()
                        : precedence_.is_older(command, precedence_.passer(*later))) &&
                   takes_a_target(later->submission, command.submission);
        });
    }
    // The unread part may have changed the zones.
    const auto may_be_rival = [&](const Passer& later) {
        return has_key(later.urgent) && !binds(later, command) &&
               (is_to_zone(command) || is_to_zone(later.urgent));
    };
    if (command.submission.ends_protection &&
        std::ranges::any_of(precedence_.passers_of(command), may_be_rival)) {
        return true;
    }
    return !can_yield_to_all(command) || std::ranges::any_of(rivals_of(command), [&](const Passer& rival) {
        return is_patient || is_to_zone(command) ||
               !std::ranges::includes(rival.urgent.submission.targets, remaining_targets(command));
    });
}

bool Overtaker::can_yield_to_all(const BookedCommand& command) const {
    const std::vector<Passer> rivals = rivals_of(command);
    const auto can_yield = [&](const Passer& rival) {
        return how_to_yield(command, rival.urgent, line_).has_value();
    };
    return rivals.size() <= yielding_marks_max &&
           (begins_protection(command.submission) || std::ranges::all_of(rivals, can_yield));
}

bool Overtaker::can_yield_in_haste(const BookedCommand& command) const {
    const Submission& own = command.submission;
    const bool is_roughly_timed = command.submitted && !own.has_unknown_wait &&
                                  own.waited + own.doubtful_wait <= own.lay_unread + dating_error_max;
    return is_roughly_timed ? rivals_of(command).size() <= yielding_marks_max : can_yield_to_all(command);
}

std::vector<TryMark> Overtaker::yielding_marks(const BookedCommand& command) const {
    std::vector<TryMark> marks;
    for (const Passer& rival : rivals_of(command) | std::views::take(yielding_marks_max)) {
        const BookedCommand& later = rival.urgent;
        const std::optional<Yields> when = how_to_yield(command, later, line_);
        if (when || !begins_protection(command.submission)) {
            marks.push_back(yielding_mark(mark_of(shortened(tries_.tag_of(later)), later.submission.payload),
                                          when.value_or(Yields::unless_earlier)));
        }
    }
    return marks;
}

bool Overtaker::keep_clear(BookedCommand& command, Entry& entry) const {
    const std::vector<Passer> passers = binding_passers(command);
    const std::vector<NodeId> left = remaining_targets(command);
    std::set<NodeId> strangers;
    std::set<TryMark> clearances;
    const auto note_strangers = [&](const std::vector<NodeId>& units) {
        std::ranges::set_difference(units, command.submission.targets,
                                    std::inserter(strangers, strangers.end()));
    };
    for (const Passer& passer : passers) {
        const Submission& urgent = passer.urgent.submission;
        if (urgent.zone.empty()) {
            note_strangers(urgent.targets);
        } else if (std::ranges::find_first_of(left, urgent.bystanders) == left.end()) {
            rest_on_roster(entry, command, code_of(urgent.zone));
        }
        if (takes_a_target(urgent, command.submission)) {
            clearances.insert(clearance_of(entry_of(urgent)));
        }
    }
    if (const std::vector<Entry> logged = logged_countermands(command, passers); !logged.empty()) {
        CommandRecord rest = static_cast<const CommandRecord&>(command);
        for (const Entry& countermand : take_units(rest, logged) ? logged : std::vector<Entry>{}) {
            note_strangers(units_of(countermand));
            clearances.insert(clearance_of(countermand));
        }
    }
    for (const Entry& later : later_by_date(command)) {
        const std::vector<NodeId> units = units_of(later);
        note_strangers(units);
        if (std::ranges::find_first_of(units, command.submission.targets) != units.end()) {
            clearances.insert(clearance_of(later));  // its countermand is on its way
        }
    }
    if (entry.zone && !strangers.empty()) {
        leave_out(strangers, command, entry);
    }
    if (entry.passed_by.size() > (command.submission.urgent ? passed_by_max / 4 : passed_by_max)) {
        command.progress.cancelled_by = passers.front().urgent.progress.ticket;
        withdraw_all_targets(command);
        return false;
    }
    entry.overtaken = yielding_marks(command);
    command.may_yield = !entry.overtaken.empty();
    if (has_key(command) && clearances.size() <= std::min(clearances_max, room_for_marks(entry))) {
        entry.overtaken.insert(entry.overtaken.end(), clearances.begin(), clearances.end());
    }
    tell_date(command.submission, entry);
    return true;
}

// The newest earlier one whose countermand keeps what it names from all this one's units.
std::optional<Passer> Overtaker::logged_cover_of(const BookedCommand& urgent) const {
    const Submission& own = urgent.submission;
    for (const auto& [sequence, earlier] : book_.urgent() | std::views::reverse) {
        if (sequence < urgent.sequence && earlier->claim == Claim::logged && earlier->progress.index &&
            !earlier->progress.is_repeat && earlier->submission.zone == own.zone &&
            std::ranges::includes(remaining_targets(*earlier), own.targets)) {
            return precedence_.passer(*earlier);
        }
    }
    return std::nullopt;
}

std::set<TryMark> Overtaker::marks_of(const BookedCommand& urgent, Naming naming) const {
    std::set<TryMark> marks{urgent.adopted_marks.begin(), urgent.adopted_marks.end()};
    if (const auto& passed = urgent.submission.passed_marks) {
        marks.insert(passed->begin(), passed->end());
    }
    if (urgent.claim == Claim::none) {
        return marks;
    }
    const Passer passer = precedence_.passer(urgent);
    const std::optional<Passer> cover = logged_cover_of(urgent);
    const std::vector<NodeId> left = remaining_targets(urgent);
    std::size_t ended_and_passed = 0;
    for (const auto& [sequence, command] : book_.by_sequence() | std::views::reverse) {
        const CommandState state = command.progress.state;
        const auto ended_before = [&, ended_at = command.ended_at](const BookedCommand& other) {
            return is_settled(state) && ended_at <= other.sequence;
        };
        const bool has_cover = cover && !leaves_an_addressee(cover->urgent.submission, command.submission);
        if (!has_key(command) || is_in_log(command) ||
            (naming == Naming::unstamped && is_stamped(command) && !command.may_yield) ||
            (naming == Naming::overtaken && (ended_before(urgent) || command.submission.urgent)) ||
            !precedence_.is_older(command, passer) ||
            (has_cover && ended_before(cover->urgent) && precedence_.is_older(command, *cover))) {
            continue;
        }
        if (has_cover && ended_before(urgent) &&
            command.progress.cancelled_by == cover->urgent.progress.ticket) {
            continue;
        }
        if (leaves_an_addressee(urgent.submission, command.submission)) {
            continue;  // the log knows no kinds, and would take those from its retry too
        }
        const bool is_missed = naming == Naming::unstamped && is_missed_by(command, urgent, left);
        if (!is_missed && takes_a_target(urgent.submission, command.submission)) {
            tries_.add_marks(command, marks);
        } else if (may_come_to_share(command, urgent) && (!ended_before(urgent) || names_a_zone(command) ||
                                                          ++ended_and_passed <= ended_and_passed_max)) {
            tries_.add_passing_marks(command, marks);
        }
    }
    return marks;
}

bool Overtaker::rides_whole(const BookedCommand& urgent) const {
    const auto has_void_entry = [](const BookedCommand& other) {
        return other.progress.index && !is_in_log(other);
    };
    return urgent.progress.state == CommandState::accepted && !urgent.progress.is_repeat &&
           !urgent.has_latecomers &&
           (!urgent.is_judged ||
            std::ranges::none_of(book_.by_sequence() | std::views::values, has_void_entry));
}

bool Overtaker::owes_countermand() const {
    return std::ranges::any_of(open_ | std::views::values, [&](Ticket claim) {
        const BookedCommand* const urgent = book_.find(claim);
        return urgent != nullptr && !(urgent->is_judged && rides_whole(*urgent)) &&
               !marks_of(*urgent, Naming::all).empty();
    });
}

// One that is in no log takes nothing from urgent commands, nor from those that had ended.
Entry Overtaker::hand_over_claim(BookedCommand& urgent) {
    Entry owed = entry_of(urgent.submission);
    owed.index = precedence_.passer(urgent).index.value_or(0);
    std::set<TryMark> marks = marks_of(urgent, owed.index > 0 ? Naming::all : Naming::overtaken);
    const std::optional<StoredEntry> logged = owed.index > 0 ? log_.read(owed.index) : std::nullopt;
    if (logged && !logged->repeat_of) {
        for (const TryMark mark : open_entry(owed.index, *logged).overtaken) {
            marks.erase(mark);
        }
    }
    owed.overtaken.assign(marks.begin(), marks.end());
    const bool has_more = owed.index == 0 && has_key(urgent) && marks_of(urgent, Naming::all) != marks;
    close_claim(urgent, has_more ? Claim::dormant : Claim::logged);
    if (has_more) {
        dormant_.push_back(urgent.progress.ticket);
    }
    book_.save(urgent);
    return owed;
}

}  // namespace emberline
