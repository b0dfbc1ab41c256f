#include "core/service/console/command_book.h"

#include <ranges>
#include <utility>

#include "core/disk/records.h"
#include "core/service/console/tagging.h"

namespace emberline {

namespace {
// Twelve digits: two boots' tickets overlap about once in a hundred million.
constexpr Ticket first_ticket_min = 100'000'000'000;
constexpr Ticket first_ticket_spread = 800'000'000'000;

template <typename Key>
std::vector<BookedCommand*> all_with(const std::multimap<Key, BookedCommand*>& index, const Key& key) {
    std::vector<BookedCommand*> commands;
    for (auto [found, end] = index.equal_range(key); found != end; ++found) {
        commands.push_back(found->second);
    }
    return commands;
}

template <typename Key>
void take_out(std::multimap<Key, BookedCommand*>& index, const Key& key, const BookedCommand& command) {
    auto found = index.lower_bound(key);
    while (found->second != &command) {
        ++found;
    }
    index.erase(found);
}

// Past a gap in the log its entry may yet prove a repeat, and its index become the first try's.
std::optional<LogIndex> index_to_tell(const CommandRecord& command) {
    return command.is_judged || command.seems_new ? command.progress.index : std::nullopt;
}

// Another try may have reached the targets that this one lost. Only the log can rule that out.
bool may_have_reached_all(const BookedCommand& command) {
    return (!is_first_try(command) || command.was_offered) && !command.from_format_1 &&
           !command.saved_index && command.told != CommandState::cancelled;
}

// A restart would take back a receipt that is not saved. But "done" must not stand once it is in dispute.
ReceiptState told_state(const BookedCommand& command, const Receipt& receipt) {
    if (receipt.state == ReceiptState::cancelled && command.saved_index) {
        return receipt.state;  // the log proves it
    }
    const auto saved = std::ranges::lower_bound(command.saved_receipts, receipt.target, {}, &Receipt::target);
    if (saved == command.saved_receipts.end() || saved->target != receipt.target ||
        (saved->state == ReceiptState::cancelled && receipt.state != saved->state)) {
        return ReceiptState::unknown;
    }
    const bool disputes_done = saved->state == ReceiptState::done && receipt.state == ReceiptState::disputed;
    return disputes_done ? receipt.state : saved->state;
}
}  // namespace

CommandUpdate told_progress(const BookedCommand& command) {
    CommandUpdate progress = command.progress;
    progress.state = command.told;
    progress.index = command.saved_index;
    progress.may_be_repeat =
        command.saved_in_log && (!command.is_judged || progress.index != command.progress.index);
    if (progress.may_be_repeat && std::exchange(progress.is_repeat, false) && command.own_stamp) {
        progress.stamp = command.own_stamp;
    }
    if (progress.verdict == Verdict::applies) {
        progress.verdict = command.saved_verdict;  // any other must keep its sender from hearing of success
    }
    if (command.told < CommandState::pending) {
        progress.stamp.reset();
    }
    if (is_settled(command.progress.state) && !is_settled(command.told)) {
        progress.cancelled_by.reset();
    }
    for (Receipt& receipt : progress.receipts) {
        receipt.state = told_state(command, receipt);
        // A unit gets a repeat too, though the first try may not have been for it.
        const bool may_be_void =
            receipt.state == ReceiptState::delivered && progress.may_be_repeat && !progress.index;
        if (may_be_void || (receipt.state == ReceiptState::cancelled && may_have_reached_all(command))) {
            receipt.state = ReceiptState::unknown;
        }
        if (receipt.state != ReceiptState::failed) {
            progress.reasons.erase(receipt.target);
        }
    }
    return progress;
}

CommandBook::CommandBook(const Records& records, WriteQueue& writes, Seed seed, Heir heir)
    : writes_(writes),
      heir_(std::move(heir)),
      next_ticket_(first_ticket_min + Random{seed}.below(first_ticket_spread)) {
    for (const auto& [key, bytes] : records_under(records, command_key_prefix)) {
        std::optional<CommandRecord> record = decode_command(bytes);
        if (record && key == command_key(record->progress.ticket) && !commands_.contains(record->sequence)) {
            const CommandState state = record->progress.state;
            insert({std::move(*record), state}).has_lookalike = state == CommandState::in_doubt;
        } else {
            lost_records_ = true;
            writes_.erase(key);
        }
    }
    for (auto& [sequence, command] : commands_) {
        if (is_settled(command.told)) {
            settled_.push_back(&command);
        }
    }
}

BookedCommand& CommandBook::add(Instant now, Submission submission) {
    while (settled_.size() > history_commands_max + kept_.size() && is_settled(settled_.front()->told)) {
        forget_oldest();
    }
    forget_overdue();
    while (by_ticket_.contains(next_ticket_)) {
        ++next_ticket_;
    }
    BookedCommand command;
    command.sequence = next_sequence();
    command.progress.ticket = next_ticket_++;
    for (const NodeId target : submission.targets) {
        command.progress.receipts.push_back({.target = target});
    }
    command.submission = std::move(submission);
    command.submitted = now;
    return insert(std::move(command));
}

BookedCommand& CommandBook::insert(BookedCommand command) {
    const std::uint64_t sequence = command.sequence;
    BookedCommand& kept = commands_.emplace(sequence, std::move(command)).first->second;
    kept.saved_receipts = kept.progress.receipts;
    kept.saved_index = index_to_tell(kept);
    kept.saved_in_log = kept.progress.index.has_value();
    kept.saved_verdict = kept.progress.verdict;
    kept.progress.is_conditional = kept.submission.if_quiet_since.has_value();
    by_ticket_[kept.progress.ticket] = &kept;
    if (kept.submission.urgent && !kept.submission.targets.empty()) {
        urgent_[sequence] = &kept;
    }
    if (has_key(kept)) {
        by_retry_key_.emplace(plain_key(kept.submission.retry_key), &kept);
    }
    if (kept.id) {
        by_stamp_.emplace(kept.id->stamp, &kept);
    }
    return kept;
}

// An urgent command can settle before thousands that were submitted earlier.
void CommandBook::forget_oldest() {
    BookedCommand& command = *settled_.front();
    settled_.pop_front();
    if (std::ranges::count(kept_, command.progress.ticket) > 0 ||
        command.sequence + history_commands_max >= next_sequence()) {
        settled_.push_back(&command);
        return;
    }
    if (!bears_on_a_countermand(command)) {
        forget(command);
    } else {
        (command.submission.urgent ? overdue_urgent_ : overdue_routine_).push_back(&command);
    }
}

// An urgent one does while an older command is open, or the log lacks a countermand from its time on. So does
// any that such a countermand may have to name.
bool CommandBook::bears_on_a_countermand(const BookedCommand& command) const {
    const auto is_open = [](const BookedCommand& older) {
        return !is_settled(older.progress.state) && !older.submission.targets.empty();
    };
    const auto is_owed = [](const BookedCommand* urgent) {
        return urgent->claim == Claim::undecided || urgent->claim == Claim::standing;
    };
    const std::ranges::subrange older{commands_.begin(), commands_.find(command.sequence)};
    const std::ranges::subrange later{urgent_.upper_bound(command.sequence), urgent_.end()};
    if (command.claim != Claim::none &&
        (is_owed(&command) || std::ranges::any_of(older | std::views::values, is_open))) {
        return true;
    }
    return has_key(command) && !command.progress.index && !command.submission.targets.empty() &&
           std::ranges::any_of(later | std::views::values, is_owed);
}

void CommandBook::forget_overdue() {
    for (; !overdue_urgent_.empty() && !bears_on_a_countermand(*overdue_urgent_.front());
         overdue_urgent_.pop_front()) {
        forget(*overdue_urgent_.front());
    }
    for (; !overdue_routine_.empty() &&
           (commands_.size() >= commands_known_max || !bears_on_a_countermand(*overdue_routine_.front()));
         overdue_routine_.pop_front()) {
        forget(*overdue_routine_.front());
    }
}

void CommandBook::forget(BookedCommand& command) {
    heir_(command);
    writes_.erase(command_key(command.progress.ticket));
    erase(command);
}

void CommandBook::withdraw(BookedCommand& command) {
    updates_.push_back({.ticket = command.progress.ticket});
    erase(command);
}

void CommandBook::erase(BookedCommand& command) {
    set_id(command, std::nullopt);
    if (has_key(command)) {
        take_out(by_retry_key_, plain_key(command.submission.retry_key), command);
    }
    by_ticket_.erase(command.progress.ticket);
    urgent_.erase(command.sequence);
    commands_.erase(commands_.find(command.sequence));
}

void CommandBook::set_id(BookedCommand& command, std::optional<CommandId> id) {
    if (command.id) {
        take_out(by_stamp_, command.id->stamp, command);
    }
    command.id = id;
    command.progress.stamp = id ? std::optional{id->stamp} : std::nullopt;
    if (id) {
        by_stamp_.emplace(id->stamp, &command);
    }
}

void CommandBook::set_state(BookedCommand& command, CommandState state) {
    if (is_settled(state) && !is_settled(command.progress.state)) {
        settled_.push_back(&command);
        command.ended_at = next_sequence();
    }
    command.progress.state = state;
    const WriteId write = writes_.put(command_key(command.progress.ticket), encode_command(command));
    // Nothing is told that a restart would take back.
    const CommandUpdate& progress = command.progress;
    untold_.push_back({write, progress.ticket, state, progress.receipts, index_to_tell(command),
                       progress.verdict, progress.index.has_value()});
}

void CommandBook::save(BookedCommand& command) {
    set_state(command, command.progress.state);
}

void CommandBook::doubt_indexes_after(LogIndex judged) {
    for (const auto& [sequence, command] : commands_) {
        if (command.progress.index > judged && command.id) {
            unchecked_[command.progress.ticket] = command.progress.index.value();
        }
    }
}

void CommandBook::check_indexes(LogIndex tip, const std::function<std::optional<Stamp>(LogIndex)>& stamp_at) {
    std::erase_if(unchecked_, [&](const auto& unchecked) {
        const auto [ticket, index] = unchecked;
        const std::optional<Stamp> stamp = index <= tip ? stamp_at(index) : std::nullopt;
        BookedCommand* const command = stamp ? find(ticket) : nullptr;
        if (command != nullptr && command->progress.index == index && command->id &&
            command->id->stamp != stamp) {
            CommandUpdate& progress = command->progress;
            progress.index.reset();
            progress.verdict.reset();
            progress.reasons.clear();
            for (Receipt& receipt : progress.receipts) {
                receipt.state =
                    receipt.state == ReceiptState::cancelled ? receipt.state : ReceiptState::unknown;
            }
            progress.is_repeat = command->is_judged = command->seems_new = false;
            set_id(*command, std::nullopt);
            set_state(*command, CommandState::in_doubt);
        }
        return stamp.has_value();
    });
}

void CommandBook::on_durable() {
    for (; !untold_.empty() && writes_.is_durable(untold_.front().write); untold_.pop_front()) {
        Untold& untold = untold_.front();
        BookedCommand* const command = find(untold.ticket);
        if (command == nullptr) {
            continue;
        }
        command->told = untold.state;
        command->saved_receipts = std::move(untold.receipts);
        command->saved_index = untold.index;
        command->saved_verdict = untold.verdict;
        command->saved_in_log = untold.is_in_log;
        updates_.push_back(told_progress(*command));
    }
}

std::vector<CommandUpdate> CommandBook::take_updates() {
    return std::exchange(updates_, {});
}

BookedCommand* CommandBook::find(Ticket ticket) const {
    const auto command = by_ticket_.find(ticket);
    return command == by_ticket_.end() ? nullptr : command->second;
}

const BookedCommand* CommandBook::find_retry(const Submission& submission) const {
    const BookedCommand* newest = nullptr;
    for (const BookedCommand* const command : all_with(by_retry_key_, plain_key(submission.retry_key))) {
        if (is_same_command(command->submission, submission) &&
            (newest == nullptr || command->sequence > newest->sequence)) {
            newest = command;
        }
    }
    return newest;
}

bool CommandBook::has_other_condition_for(const Submission& submission) const {
    const auto stands = [&](const BookedCommand* command) {
        return command->progress.state <= CommandState::accepted &&
               has_condition_read_anew(command->submission, submission);
    };
    return std::ranges::any_of(all_with(by_retry_key_, plain_key(submission.retry_key)), stands);
}

std::vector<BookedCommand*> CommandBook::find_stamped(Stamp stamp) const {
    return all_with(by_stamp_, stamp);
}

// A command that was only found in the log has the id of no boot.
LogIndex CommandBook::newest_stamped_entry() const {
    LogIndex newest = 0;
    for (const auto& [stamp, command] : by_stamp_) {
        if (command->id.value().boot != BootId{}) {
            newest = std::max(newest, command->progress.index.value_or(0));
        }
    }
    return newest;
}

std::uint64_t CommandBook::next_sequence() const {
    return commands_.empty() ? 0 : commands_.rbegin()->first + 1;
}

}  // namespace emberline
