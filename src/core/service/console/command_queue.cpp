#include "core/service/console/command_queue.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "core/base/deadline.h"
#include "core/replica/order/view.h"
#include "core/service/command/address.h"
#include "core/service/command/command_body.h"
#include "core/service/command/command_pack.h"
#include "core/service/command/retry_tag.h"
#include "core/service/console/overtaking.h"

namespace emberline {

namespace {

// Twelve busy consoles then stamp some 15 messages a second, which the channel carries without a queue.
constexpr std::chrono::milliseconds gather_time{900};

// Nagle's algorithm, but only where a wait saves more than it costs: at ten commands a second it would add
// half to their delay. journal/packing.md has the figures.
bool is_worth_gathering(std::span<const Entry> last_message, std::size_t proof_bytes,
                        const StampingRoom& room) {
    constexpr std::size_t outpaced_commands = 3;     // in one message: they come faster than it may stamp
    constexpr std::uint64_t busy_backlog = 24;       // each further message then slows all the others
    constexpr std::chrono::seconds asleep_after{8};  // a rush of messages would choke it as it wakes
    const Entry& last = last_message.back();
    return 2 * (seal(last).body.size() - last.proof.bytes.size()) + proof_bytes < pack_bytes_max &&
           (last_message.size() >= outpaced_commands || room.backlog >= busy_backlog ||
            room.since_ordered > asleep_after);
}

bool has_key(const BookedCommand& command) {
    return !command.submission.retry_key.empty();
}

// Taken by this boot, with no earlier try anywhere.
bool is_first_try(const BookedCommand& command) {
    return command.submitted && (command.submission.first_try || !has_key(command));
}

std::optional<Instant> expiry_of(const BookedCommand& command, int slowdown) {
    if (!command.submitted || !command.submission.expiry) {
        return std::nullopt;
    }
    const Duration left = std::max(*command.submission.expiry - command.submission.waited, Duration{});
    return *command.submitted + left / slowdown;
}

// After a restart a command's age is unknown. So is whether an urgent one cancelled it, since the disk may
// be an old one.
bool outlives_a_restart(const Submission& submission) {
    return !submission.expiry && (submission.urgent || submission.targets.empty());
}

// A command that has lost its admission and waited this long was held up by a fault.
constexpr std::chrono::seconds held_up_after{1};
// Every age allows for a stamp's usual lead. A little of that is left for the request's way to this queue.
constexpr Stamp untold_wait_max = ordering::usual_lead_max - 16;
// What may go before an urgent command: a second or two of the channel. It waits no nearer to its expiry.
constexpr std::size_t give_way_bytes_max = 8192;
constexpr std::size_t address_bytes_usual = 16;
constexpr std::chrono::seconds give_way_margin{5};
// Above what two nodes' mesh times differ by.
constexpr std::chrono::seconds mesh_time_error_max{1};

void set_wait(Entry& entry, Duration wait, bool is_whole) {
    const std::int64_t seconds = std::chrono::ceil<std::chrono::seconds>(wait).count();
    entry.waited_s =
        is_whole && seconds < waited_unknown ? static_cast<std::uint8_t>(seconds) : waited_unknown;
    if (entry.waited_s == waited_unknown && (entry.zone || !entry.targets.empty())) {
        entry.long_wait_s =
            static_cast<std::uint32_t>(std::clamp<std::int64_t>(seconds, 0, carried_seconds_max));
    }
}

}  // namespace

SubmitResult refused(Refusal refusal, std::string reason) {
    return {.refusal = refusal, .reason = std::move(reason)};
}

CommandQueue::CommandQueue(CommandBook& book, LogSearch search, HashReader hash_at,
                           std::function<bool()> log_withholds_entries, const WriteQueue& writes,
                           Prover prover, int slowdown)
    : book_(book),
      search_(search),
      hash_at_(std::move(hash_at)),
      log_withholds_entries_(std::move(log_withholds_entries)),
      writes_(writes),
      prover_(prover),
      slowdown_(slowdown) {
    for (auto& [sequence, command] : book_.by_sequence()) {
        if (command.progress.state == CommandState::queued) {
            inherited_.push_back(&command);
        } else if (command.progress.state == CommandState::pending) {
            pending_.push_back(&command);
        }
        if (!is_settled(command.progress.state)) {
            recall_overtaken(command);
        }
    }
    std::ranges::sort(pending_, {}, [](const BookedCommand* command) { return command->id->stamp; });
}

void CommandQueue::add(BookedCommand& command) {
    command.taken_in = admitted_ ? admissions_ : 0;
    command.taken_at = clock_;
    if (outlives_a_restart(command.submission) && !command.submission.targets.empty()) {
        // A power cut can take mesh time back, but not past what is in order.
        command.came_at = std::min(mesh_time_when_sent(command), order_time_.commit_point);
    }
    enqueue(command);
    if (is_due(command.submitted.value(), expiry_of(command, slowdown_))) {
        give_up(command, CommandState::expired);
        if (!follows_one_as_old(command)) {
            return;
        }
    } else {
        drop_if_overtaken_before(command);
    }
    claim_targets(command);
    settle_claims();
    stop_gathering_if_full(command.submitted.value());
}

// One that expired on its way here does nothing to a command that was given during its wait.
bool CommandQueue::is_spared(const BookedCommand& routine, const BookedCommand& urgent) const {
    constexpr std::chrono::seconds dating_error_max{2};  // of two that have waited in one queue
    const auto given = [this](const BookedCommand& command) {
        return command.submitted.value() - command.submission.waited / slowdown_;
    };
    return routine.submitted && urgent.submitted && is_due(*urgent.submitted, expiry_of(urgent, slowdown_)) &&
           given(routine) > given(urgent) + dating_error_max;
}

bool CommandQueue::follows_one_as_old(const BookedCommand& urgent) const {
    const auto is_as_old = [&](const BookedCommand* other) {
        return may_overtake(*other, urgent, is_outdated_) && !is_spared(*other, urgent);
    };
    return std::ranges::any_of(waiting_, is_as_old) || std::ranges::any_of(pending_, is_as_old);
}

void CommandQueue::set_mesh_time(Instant now, Stamp present, std::optional<Stamp> unbroken) {
    mesh_time_ = {now, present, unbroken};
    latest_ = now;
    if (unbroken && !first_trusted_) {
        first_trusted_ = present;
    }
}

// Of a command of this boot's.
Stamp CommandQueue::mesh_time_when_sent(const BookedCommand& command) const {
    return std::max<Stamp>(mesh_time_at(command.submitted.value() - command.submission.waited / slowdown_),
                           0);
}

Stamp CommandQueue::mesh_time_at(Instant instant) const {
    return mesh_time_.present + (instant - mesh_time_.read) / stamp_tick;
}

// It leaves when `ahead` has passed, with a stamp that then has that `lead` over mesh time. Every byte
// counts, so it leaves out what a reader assumes anyway, and in ordinary times a command with no key has no
// tag.
Entry CommandQueue::entry_to_send(Instant now, Duration ahead, Stamp lead,
                                  const BookedCommand& command) const {
    const Submission& submission = command.submission;
    Entry entry = entry_of(command);
    leave_out_strangers(command, entry);
    entry.passed_by = zones_that_passed(command);
    entry.overtaken = overtaken_by(command).marks();
    const bool was_held_up =
        !command.submitted || (command.taken_in != admissions_ && now - *command.submitted >= held_up_after);
    if (!command.submitted) {
        set_wait(entry, (mesh_time_at(now + ahead) - command.came_at.value_or(0)) * stamp_tick * slowdown_,
                 false);
    } else if (const Duration wait = now + ahead - *command.submitted;
               !submission.targets.empty() || submission.waited > Duration{} ||
               wait / stamp_tick + lead > untold_wait_max) {
        set_wait(entry, wait * slowdown_ + submission.waited, true);
    }
    // A slowed radio makes even the usual lead many seconds long.
    if (lead > ordering::usual_lead_max || (slowdown_ > 1 && !submission.targets.empty())) {
        entry.lead = static_cast<std::uint32_t>(std::min<Stamp>(lead, carried_lead_max));
    }
    // A disk that shows it as queued may be running elsewhere, or come back, and must be able to find it.
    if (has_key(command) || was_held_up) {
        const Ticket ticket = command.progress.ticket;
        entry.retry_tag =
            command.submitted ? tag_to_send(submission, ticket) : retry_tag_of(submission, ticket);
    }
    if (const std::optional<Instant> expiry = expiry_of(command, slowdown_);
        expiry && submission.expiry_travels) {
        entry.expires_after_s =
            std::chrono::floor<std::chrono::seconds>(std::max(*expiry - now - ahead, Duration{}) * slowdown_)
                .count();
    }
    return entry;
}

// Each unit judges whether it is in these, since no roster is sure to be the newest.
std::vector<NameCode> CommandQueue::zones_that_passed(const BookedCommand& command) const {
    std::vector<NameCode> zones;
    if (!command.submission.urgent && !command.submission.targets.empty()) {
        for (const auto& [zone, urgent] : countermanded_zones_) {
            if (urgent.sequence > command.sequence) {
                zones.push_back(zone);
            }
        }
    }
    return zones;
}

// Those that it passes at an outdated console will be cancelled, once their turn comes.
OvertakenNames CommandQueue::overtaken_by(const BookedCommand& urgent) const {
    OvertakenNames names = urgent.overtaken;
    if (is_outdated_ && urgent.submission.urgent && !urgent.submission.zone.empty()) {
        for (const BookedCommand* const other : waiting_) {
            if (may_overtake(*other, urgent, is_outdated_)) {
                names.add(other->submission);
            }
        }
    }
    return names;
}

// They go after their urgent command, so as not to hold it up. An earlier stamp of its may have proved void,
// and left them here.
void CommandQueue::queue_key_lists(Instant now, std::vector<Bytes> lists) {
    for (Bytes& list : lists) {
        const auto is_same = [&](const BookedCommand* other) { return other->submission.payload == list; };
        if (std::ranges::none_of(waiting_, is_same)) {
            add(book_.add(now, {.payload = std::move(list), .expiry = std::nullopt}));
        }
    }
}

// A command remembers only the last urgent one that took its targets, and an urgent one only the first few.
void CommandQueue::recall_overtaken(BookedCommand& urgent) {
    const std::vector<Ticket>& overtook = urgent.progress.overtook;
    if (overtook.empty()) {
        return;
    }
    const auto was_taken = [&](const Receipt& receipt) {
        return receipt.state == ReceiptState::cancelled &&
               std::ranges::binary_search(urgent.submission.targets, receipt.target);
    };
    for (const auto& [sequence, command] : book_.by_sequence()) {
        const BookedCommand* const last = book_.find(command.progress.cancelled_by.value_or(0));
        const bool may_have_lost_to_both = last != nullptr && last->sequence > urgent.sequence &&
                                           sequence < urgent.sequence &&
                                           std::ranges::any_of(command.progress.receipts, was_taken);
        if (last == &urgent || may_have_lost_to_both ||
            std::ranges::count(overtook, command.progress.ticket) > 0) {
            urgent.overtaken.add(command.submission);
        }
    }
}

// A pack is full once another command like its last would not fit. An urgent one never waits.
void CommandQueue::stop_gathering_if_full(Instant now) {
    std::size_t bytes = prover_.pack_proof_bytes();
    for (auto next = waiting_.begin(); next != waiting_.end() && gather_until_; ++next) {
        const std::size_t share = seal(entry_to_send(now, {}, 0, **next)).body.size() + 1;
        bytes += share;
        if ((*next)->submission.urgent || bytes + share >= pack_bytes_max) {
            gather_until_.reset();
        }
    }
}

void CommandQueue::accept_as_logged(BookedCommand& command, Stamp stamp) {
    dequeue(command);
    std::erase(inherited_, &command);
    std::erase(pending_, &command);
    book_.set_id(command, CommandId{.stamp = stamp});
    book_.set_state(command, CommandState::accepted);
}

void CommandQueue::reject(BookedCommand& command) {
    if (command.progress.state == CommandState::queued || command.progress.state == CommandState::in_doubt) {
        dequeue(command);
        std::erase(inherited_, &command);
        claims_.erase(command.progress.ticket);
        book_.set_state(command, CommandState::unsent);
    }
}

// The flag is not saved, but the doubt is.
void CommandQueue::note_lookalike(BookedCommand& command) {
    command.has_lookalike = true;
    if (std::erase(inherited_, &command) > 0) {
        book_.set_state(command, CommandState::in_doubt);
    }
}

std::optional<SubmitResult> CommandQueue::check_room(bool urgent) const {
    const std::size_t open = queued() + pending();
    if (open < queue_commands_max + (urgent ? queue_urgent_room : 0)) {
        return std::nullopt;
    }
    return refused(Refusal::queue_full, fmt::format("{} commands wait at this console already{}", open,
                                                    urgent ? "" : "; only urgent ones have room"));
}

void CommandQueue::enqueue(BookedCommand& command) {
    waiting_.insert(&command);
    if (const std::optional<Instant> expiry = expiry_of(command, slowdown_)) {
        expiries_[{*expiry, command.progress.ticket}] = &command;
    }
    check_hash(command);
    if (is_past_log(command)) {
        early_.try_emplace(command.progress.ticket,
                           command.submitted.value_or(Instant{}) + condition_patience);
        if (command.progress.state == CommandState::saving && !may_be_retry(command)) {
            return;
        }
    }
    book_.set_state(command, CommandState::queued);
}

// If the log has another entry there, or has skipped it, no wait can help.
void CommandQueue::check_hash(BookedCommand& command) {
    Submission& submission = command.submission;
    if (!submission.quiet_hash) {
        return;
    }
    const LogIndex index = submission.if_quiet_since.value();
    if (const std::optional<LogHash> own = hash_at_(index); own == submission.quiet_hash) {
        submission.quiet_hash.reset();
    } else if (own || index < search_.base()) {
        early_[command.progress.ticket] = latest_;
    }
}

// Entries between the log's end and its condition's index would escape the condition, and so would those of
// another history than its client read.
bool CommandQueue::is_past_log(const BookedCommand& command) const {
    return command.submission.if_quiet_since.value_or(0) > search_.tip() || command.submission.quiet_hash;
}

// Nothing may judge a command before its key is settled.
bool CommandQueue::may_be_retry(const BookedCommand& command) const {
    return has_key(command) && !is_first_try(command) && !knows_own_entries();
}

// Call it before a search may end. The entries that end it, and their hashes, come a moment after that.
void CommandQueue::renew_patience(Instant now) {
    for (auto& [ticket, until] : early_) {
        if (may_be_retry(*book_.find(ticket))) {
            until = std::max(until, now + condition_patience);
        }
    }
}

void CommandQueue::stop_holding(Ticket ticket) {
    BookedCommand* const command = awaits_index(ticket) ? book_.find(ticket) : nullptr;
    if (command == nullptr) {
        return;
    }
    if (command->progress.state == CommandState::saving) {
        dequeue(*command);
        book_.withdraw(*command);
    } else if (!may_be_retry(*command)) {
        give_up(*command, CommandState::unsent);
    }
    settle_claims();
}

void CommandQueue::dequeue(BookedCommand& command) {
    waiting_.erase(&command);
    too_late_.erase(&command);
    early_.erase(command.progress.ticket);
    if (const std::optional<Instant> expiry = expiry_of(command, slowdown_)) {
        expiries_.erase({*expiry, command.progress.ticket});
    }
}

// A console that was paused or cut off may have been replaced by a copy without knowing it. Its search covers
// a command only once the voters have counted a clock that it published after taking that command.
bool CommandQueue::is_in_no_log(const BookedCommand& command) const {
    return has_searched() && !log_withholds_entries_() &&
           (!command.submitted || (first_clock_ && stable_ > std::max(*first_clock_, command.taken_at)));
}

// No other boot sends what has an expiry or can be cancelled, but it may have sent an earlier try.
void CommandQueue::give_up(BookedCommand& command, CommandState ending) {
    dequeue(command);
    if (!is_first_try(command)) {
        ending = is_in_no_log(command) || !has_key(command) ? CommandState::unsent : CommandState::in_doubt;
        doubts_await_voters_ = doubts_await_voters_ || ending == CommandState::in_doubt;
    }
    book_.set_state(command, ending);
}

// Every boot tags a command that has a key, so a search would have found it. One that has none would have
// shown as a lookalike.
void CommandQueue::settle_doubts() {
    doubts_await_voters_ = false;
    if (!has_searched()) {
        return;
    }
    for (auto& [sequence, command] : book_.by_sequence()) {
        if (command.progress.state != CommandState::in_doubt ||
            (!has_key(command) && command.has_lookalike) || command.from_format_1) {
            continue;
        }
        if (is_in_no_log(command)) {
            book_.set_state(command, CommandState::unsent);
        } else {
            doubts_await_voters_ = true;
        }
    }
}

void CommandQueue::on_log_changed() {
    renew_patience(latest_);
    for (auto next = early_.begin(); next != early_.end();) {
        BookedCommand& command = *book_.find((next++)->first);
        check_hash(command);
        if (!is_past_log(command)) {
            early_.erase(command.progress.ticket);
            book_.set_state(command, CommandState::queued);
        }
    }
    if (search_.on_log_changed()) {
        drop_all_overtaken_before();
        settle_doubts();
    }
    settle_claims();
}

void CommandQueue::claim_targets(const BookedCommand& command) {
    if (command.submission.urgent && !command.submission.targets.empty()) {
        claims_.insert(command.progress.ticket);
    }
}

// One that has expired meanwhile still overtakes, as it would have at once had it been known to be new.
void CommandQueue::settle_claims() {
    for (auto next = claims_.begin(); next != claims_.end();) {
        BookedCommand* const urgent = book_.find(*next);
        const bool stands = urgent != nullptr && urgent->progress.state != CommandState::accepted;
        if (stands && (awaits_index(*next) || may_be_retry(*urgent))) {
            ++next;
            continue;
        }
        if (stands && !is_past_log(*urgent)) {
            cancel_overtaken_by(*urgent);
        }
        next = claims_.erase(next);
    }
}

void CommandQueue::note_countermand(const BookedCommand& urgent) {
    if (!urgent.submission.zone.empty()) {
        Countermand& newest = countermanded_zones_[code_of(urgent.submission.zone)];
        newest = std::max(newest, {urgent.sequence, urgent.progress.ticket});
    }
}

// Older urgent commands go before this one anyway.
void CommandQueue::cancel_overtaken_by(BookedCommand& urgent) {
    std::vector<Ticket>& overtook = urgent.progress.overtook;
    const std::size_t named_before = overtook.size();
    note_countermand(urgent);
    for (auto next = waiting_.begin(); next != waiting_.end();) {
        BookedCommand& command = **next++;
        if (command.submission.urgent || command.sequence > urgent.sequence || is_spared(command, urgent)) {
            continue;
        }
        const Overtaking outcome = overtake(command, urgent, is_outdated_);
        if (outcome == Overtaking::spared) {
            continue;
        }
        command.progress.cancelled_by = urgent.progress.ticket;
        urgent.overtaken.add(command.submission);
        if (overtook.size() < overtaken_named_max) {
            overtook.push_back(command.progress.ticket);
        }
        outcome == Overtaking::lost_some ? book_.save(command) : give_up(command, CommandState::cancelled);
    }
    for (BookedCommand* command : pending_) {
        if (may_overtake(*command, urgent, is_outdated_) && !is_spared(*command, urgent)) {
            command->countermands.push_back(urgent.progress.ticket);
        }
    }
    if (overtook.size() > named_before) {
        book_.save(urgent);
    }
}

// An urgent command has passed this one, and neither the roster nor its entry can keep it from that one's
// units.
std::optional<Ticket> CommandQueue::urgent_it_may_follow(const BookedCommand& command) const {
    if (command.submission.urgent || command.submission.targets.empty()) {
        return std::nullopt;
    }
    Entry entry = entry_of(command);
    const bool leaves_out_all = leave_out_strangers(command, entry);
    if (const auto later = urgent_to_zones_.upper_bound(command.sequence);
        later != urgent_to_zones_.end() && is_outdated_) {
        return later->second.ticket;
    }
    if (zones_that_passed(command).size() > passed_by_max) {
        return std::ranges::max(countermanded_zones_ | std::views::values).ticket;
    }
    return leaves_out_all || !is_outdated_ ? std::nullopt : std::optional{command.passed_by};
}

// On another disk. If the log had an earlier try, which lost only some targets, the search has found it.
void CommandQueue::drop_if_overtaken_before(BookedCommand& command) {
    if (has_key(command) && !is_first_try(command) && !may_be_retry(command) && !command.submission.urgent &&
        !command.submission.targets.empty() && book_.other_keys().is_overtaken(command.submission)) {
        give_up(command, CommandState::cancelled);
    }
}

void CommandQueue::drop_all_overtaken_before() {
    for (auto next = waiting_.begin(); next != waiting_.end();) {
        drop_if_overtaken_before(**next++);
    }
}

void CommandQueue::postdate(Ticket ticket, Instant submitted) {
    BookedCommand* command = book_.find(ticket);
    if (command == nullptr || !command->submitted || submitted <= *command->submitted) {
        return;
    }
    const std::optional<Instant> old_expiry = expiry_of(*command, slowdown_);
    command->submitted = submitted;
    if (awaits_index(ticket)) {
        early_[ticket] = submitted + condition_patience;
    }
    if (old_expiry && expiries_.erase({*old_expiry, ticket}) > 0) {
        expiries_[{expiry_of(*command, slowdown_).value(), ticket}] = command;
    }
}

void CommandQueue::expire(Instant now) {
    latest_ = now;
    while (!expiries_.empty() && expiries_.begin()->first.first <= now) {
        give_up(*expiries_.begin()->second, CommandState::expired);
    }
}

// A message that is stamped ahead waits for its time. What would expire meanwhile is passed over, so that it
// holds up no other, and is called expired only when it is.
void CommandQueue::set_aside_expiring(Instant stamp_time) {
    for (auto next = expiries_.begin(); next != expiries_.end() && next->first.first <= stamp_time; ++next) {
        waiting_.erase(next->second);
        too_late_.insert(next->second);
    }
}

std::optional<Instant> CommandQueue::next_expiry() const {
    return expiries_.empty() ? std::nullopt : std::optional{expiries_.begin()->first.first};
}

void CommandQueue::on_timer(Instant now) {
    expire(now);
    for (auto next = early_.begin(); next != early_.end();) {
        const auto [ticket, until] = *next;
        if (until <= now && !may_be_retry(*book_.find(ticket))) {
            stop_holding(ticket);
        }
        next = early_.upper_bound(ticket);
    }
    settle_claims();
    if (is_due(now, gather_until_)) {
        gather_until_.reset();
    }
}

std::optional<Instant> CommandQueue::next_deadline() const {
    std::optional<Instant> deadline = earliest({next_expiry(), gather_until_});
    for (const auto& [ticket, until] : early_) {
        if (!may_be_retry(*book_.find(ticket))) {
            deadline = earliest({deadline, until});
        }
    }
    return deadline;
}

void CommandQueue::resume(Instant now) {
    if (!std::exchange(halted_, false)) {
        return;
    }
    if (const auto last = std::exchange(admitted_while_halted_, std::nullopt)) {
        on_admitted(now, *last);
    }
    on_accepted(now, stable_);
}

void CommandQueue::on_admitted(Instant now, std::optional<CommandId> last) {
    if (halted_) {
        admitted_while_halted_.emplace(last);
        return;
    }
    renew_patience(now);
    admitted_ = true;
    ++admissions_;
    first_clock_.reset();
    if (last) {
        accept_through(*last);
    }
    // If this disk knows the log's last command, it knows every stamp that came to anything.
    const bool disk_is_current = search_.on_admitted(last, book_.newest_stamped_entry());
    search_.on_log_changed();
    if (!disk_is_current) {
        others_seen_in_ = admissions_;
        others_last_stamp_ = last.value().stamp;
    }
    std::vector<BookedCommand*> unsettled = std::exchange(inherited_, {});
    unsettled.insert(unsettled.end(), pending_.begin(), pending_.end());
    pending_.clear();
    // The boot that took an inherited command may have sent it since the last admission, and with no tag.
    std::erase_if(waiting_, [&](BookedCommand* command) {
        if (!command->submitted) {
            unsettled.push_back(command);
            early_.erase(command->progress.ticket);
        }
        return !command->submitted;
    });
    for (BookedCommand* command : unsettled) {
        if (command->progress.index) {
            book_.set_state(*command, CommandState::accepted);
        } else if (disk_is_current) {
            send_again(now, *command);
        } else {
            book_.set_state(*command, CommandState::in_doubt);
        }
    }
    for (auto next = waiting_.begin(); next != waiting_.end() && (*next)->submission.urgent; ++next) {
        claim_targets(**next);
    }
    drop_all_overtaken_before();
    settle_claims();
    settle_doubts();
}

void CommandQueue::send_again(Instant now, BookedCommand& command) {
    book_.set_id(command, std::nullopt);
    urgent_to_zones_.erase(command.sequence);  // its stamp is void, so it has passed nothing
    if (command.submitted ? is_due(now, expiry_of(command, slowdown_))
                          : !outlives_a_restart(command.submission)) {
        give_up(command, CommandState::expired);
        return;
    }
    const std::vector<Ticket> countermands = std::exchange(command.countermands, {});
    const auto is_forgotten = [this](Ticket urgent) { return book_.find(urgent) == nullptr; };
    if (const auto lost = std::ranges::find_if(countermands, is_forgotten); lost != countermands.end()) {
        command.progress.cancelled_by = *lost;
        withdraw_all_targets(command);
        give_up(command, CommandState::cancelled);
    } else {
        claims_.insert(countermands.begin(), countermands.end());
        enqueue(command);
    }
}

// While this boot is the source no other can send. Before its first admission, the time of the other's last
// stamp tells. But this boot's clock may have run on while the field's stood, so it counts only as far as the
// field has vouched for it, and across a leap only if the command came after that.
bool CommandQueue::is_after_other_boots(const BookedCommand& command) const {
    if (command.taken_in >= others_seen_in_) {
        return true;
    }
    if (others_seen_in_ > 1 || !mesh_time_.unbroken) {
        return false;
    }
    constexpr Stamp error = mesh_time_error_max / stamp_tick;
    const Stamp sent = mesh_time_when_sent(command);
    const Stamp leapt = order_time_.last_break >= others_last_stamp_ ? order_time_.last_landing : 0;
    return sent - error > std::max(*mesh_time_.unbroken, leapt) &&
           std::min(sent, first_trusted_.value()) - error > others_last_stamp_;
}

bool CommandQueue::awaits_search(const BookedCommand& command) const {
    const bool is_fresh = is_first_try(command) && is_after_other_boots(command);
    return search_.has_hole() && !is_fresh && (has_key(command) || outlives_a_restart(command.submission));
}

bool CommandQueue::is_held(const BookedCommand& command) const {
    return awaits_search(command) || awaits_index(command.progress.ticket) ||
           std::ranges::any_of(claims_, [&](Ticket claim) {
               const BookedCommand* const urgent = book_.find(claim);
               return urgent != nullptr && may_overtake(command, *urgent, is_outdated_);
           });
}

// An outdated roster cannot say whom a zone's urgent command reaches, so older commands with targets go
// first. If that would hold it up for long, it goes at once, and they are cancelled.
BookedCommand* CommandQueue::first_before(BookedCommand& command) const {
    if (!is_outdated_ || !command.submission.urgent || command.submission.zone.empty() ||
        is_due(latest_ + give_way_margin, expiry_of(command, slowdown_))) {
        return &command;
    }
    BookedCommand* first = &command;
    std::size_t bytes = 0;
    for (BookedCommand* other : waiting_) {
        if (other->submission.urgent || other->submission.targets.empty()) {
            continue;
        }
        if (other->sequence > command.sequence) {
            break;
        }
        first = first == &command ? other : first;
        bytes += other->submission.payload.size() + address_bytes_usual;
        if (bytes > give_way_bytes_max) {
            return &command;
        }
    }
    return first;
}

// A command may pass one that is held, but a target gets its commands in their order.
BookedCommand* CommandQueue::next() const {
    if (!admitted_ || halted_ || writes_.is_failing()) {
        return nullptr;
    }
    TargetReach held{is_outdated_};
    const auto is_free = [&](const BookedCommand& command) {
        return !held.may_meet(command) && !is_held(command);
    };
    for (BookedCommand* command : waiting_) {
        if (is_free(*command)) {
            if (BookedCommand* const first = first_before(*command); first == command || is_free(*first)) {
                return first;
            }
        }
        held.add(*command);
    }
    return nullptr;
}

bool CommandQueue::has_next() const {
    return !gather_until_ && next() != nullptr;
}

std::optional<Draft> CommandQueue::stamp_next(Instant now, CommandId id, StampingRoom room) {
    expire(now);
    set_aside_expiring(now + room.ahead);
    const Stamp lead = std::max<Stamp>(id.stamp - mesh_time_at(now + room.ahead), 0);
    std::vector<Entry> message;
    std::vector<Bytes> key_lists;
    for (BookedCommand* command = next(); command != nullptr && message.size() < room.commands_max;
         command = next()) {
        if (const std::optional<Ticket> urgent = urgent_it_may_follow(*command)) {
            command->progress.cancelled_by = urgent;
            withdraw_all_targets(*command);
            give_up(*command, CommandState::cancelled);
            continue;
        }
        std::vector<Entry> longer = message;
        longer.push_back(entry_to_send(now, room.ahead, lead, *command));
        prover_.choose_proofs(longer, command->submission.demands_proof);
        if (!message.empty() && seal_message(longer).body.size() > pack_bytes_max) {
            break;
        }
        message = std::move(longer);
        // Now, since the next turns may cancel those that it names.
        std::ranges::move(overtaken_by(*command).lists(), std::back_inserter(key_lists));
        dequeue(*command);
        pending_.push_back(command);
        if (command->submission.urgent && !command->submission.zone.empty()) {
            note_countermand(*command);
            urgent_to_zones_[command->sequence] = {command->progress.ticket,
                                                   code_of(command->submission.zone)};
        }
    }
    if (message.empty()) {
        return std::nullopt;
    }
    for (BookedCommand* command :
         std::ranges::subrange{pending_.end() - std::ssize(message), pending_.end()}) {
        command->progress.proof = message.back().proof.kind;
        book_.set_id(*command, id);
        book_.set_state(*command, CommandState::pending);
    }
    queue_key_lists(now, std::move(key_lists));
    if (is_worth_gathering(message, prover_.pack_proof_bytes(), room)) {
        gather_until_ = now + gather_time;
        stop_gathering_if_full(now);
    }
    return prover_.prove(message, id.stamp);
}

void CommandQueue::on_accepted(Instant /*now*/, Stamp through) {
    if (admitted_ && !halted_ && !pending_.empty()) {
        CommandId last = pending_.front()->id.value();
        last.stamp = through;
        accept_through(last);
    }
    if (pending_.empty()) {
        gather_until_.reset();  // a client that sends one command at a time would wait in vain
    }
}

void CommandQueue::on_clock(Stamp clock, Stamp stable) {
    first_clock_ = first_clock_.value_or(clock);
    clock_ = clock;
    if (std::exchange(stable_, stable) != stable && doubts_await_voters_ && !halted_) {
        settle_doubts();
    }
}

void CommandQueue::on_dropped(Instant /*now*/) {
    admitted_while_halted_.reset();
    admitted_ = false;
}

// A source's commands reach the log in order, so one that is there vouches for all before it.
void CommandQueue::accept_through(const CommandId& last) {
    for (; !pending_.empty(); pending_.pop_front()) {
        BookedCommand& command = *pending_.front();
        const CommandId id = command.id.value();
        if (id.boot != last.boot || id.admitted != last.admitted || id.stamp > last.stamp) {
            return;
        }
        search_.on_accepted(id);
        if (const auto urgent = urgent_to_zones_.find(command.sequence); urgent != urgent_to_zones_.end()) {
            std::erase_if(urgent_to_zones_, [&](const auto& other) {
                return other.first < urgent->first && other.second.zone == urgent->second.zone;
            });
        }
        book_.set_state(command, CommandState::accepted);
    }
}

}  // namespace emberline
