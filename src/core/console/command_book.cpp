#include "core/console/command_book.h"

#include <utility>

#include "core/disk/records.h"

namespace emberline {

namespace {
// Twelve digits: two boots' tickets overlap about once in a hundred million.
constexpr Ticket first_ticket_min = 100'000'000'000;
constexpr Ticket first_ticket_spread = 800'000'000'000;

template <typename Key>
std::vector<BookedCommand*> all_with(const std::multimap<Key, BookedCommand*>& index, Key key) {
    std::vector<BookedCommand*> commands;
    for (auto [found, end] = index.equal_range(key); found != end; ++found) {
        commands.push_back(found->second);
    }
    return commands;
}

template <typename Key>
void take_out(std::multimap<Key, BookedCommand*>& index, Key key, const BookedCommand& command) {
    auto found = index.lower_bound(key);
    while (found->second != &command) {
        ++found;
    }
    index.erase(found);
}

// Another try may have reached the targets that this one lost. Only the log's entry can rule that out.
bool may_have_reached_all(const BookedCommand& command) {
    return !command.submission.retry_key.empty() && !command.submission.first_try && !command.from_format_1 &&
           command.told != CommandState::accepted && command.told != CommandState::cancelled;
}

// A restart would take back a receipt that is not saved. But "done" must not stand once it is in dispute.
ReceiptState told_state(const BookedCommand& command, const Receipt& receipt) {
    if (receipt.state == ReceiptState::cancelled && command.progress.index) {
        return receipt.state;  // the log proves it
    }
    const auto saved = std::ranges::lower_bound(command.saved_receipts, receipt.target, {}, &Receipt::target);
    if (saved == command.saved_receipts.end() ||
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
    if (command.told < CommandState::pending) {
        progress.stamp.reset();
    }
    if (is_settled(command.progress.state) && !is_settled(command.told)) {
        progress.cancelled_by.reset();
    }
    for (Receipt& receipt : progress.receipts) {
        receipt.state = told_state(command, receipt);
        if (receipt.state != ReceiptState::failed) {
            progress.reasons.erase(receipt.target);
        }
    }
    if (may_have_reached_all(command)) {
        for (Receipt& receipt : progress.receipts) {
            receipt.state = receipt.state == ReceiptState::cancelled ? ReceiptState::unknown : receipt.state;
        }
    }
    return progress;
}

CommandBook::CommandBook(const Records& records, WriteQueue& writes, Seed seed)
    : writes_(writes), next_ticket_(first_ticket_min + Random{seed}.below(first_ticket_spread)) {
    for (const auto& [key, bytes] : records_under(records, command_key_prefix)) {
        std::optional<CommandRecord> record = decode_command(bytes);
        if (record && key == command_key(record->progress.ticket) && !commands_.contains(record->sequence)) {
            const CommandState state = record->progress.state;
            insert({std::move(*record), state});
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
    by_ticket_[kept.progress.ticket] = &kept;
    kept.tag = retry_tag_of(kept.submission, kept.progress.ticket);
    by_tag_.emplace(kept.tag, &kept);
    if (!kept.submission.retry_key.empty()) {
        by_retry_key_[kept.submission.retry_key] = &kept;
    }
    if (kept.id) {
        by_stamp_.emplace(kept.id->stamp, &kept);
    }
    return kept;
}

void CommandBook::forget_oldest() {
    BookedCommand& command = *settled_.front();
    settled_.pop_front();
    if (std::ranges::count(kept_, command.progress.ticket) > 0) {
        settled_.push_back(&command);
        return;
    }
    set_id(command, std::nullopt);
    take_out(by_tag_, command.tag, command);
    writes_.erase(command_key(command.progress.ticket));
    by_retry_key_.erase(command.submission.retry_key);
    by_ticket_.erase(command.progress.ticket);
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
    }
    command.progress.state = state;
    const WriteId write = writes_.put(command_key(command.progress.ticket), encode_command(command));
    // "Accepted" rests on the voters' disks. Any other state is true only if a restart would find it.
    if (state == CommandState::accepted) {
        command.told = state;
        updates_.push_back(told_progress(command));
    }
    untold_.push_back({write, command.progress.ticket, state, command.progress.receipts});
}

void CommandBook::save(BookedCommand& command) {
    set_state(command, command.progress.state);
}

void CommandBook::on_durable() {
    for (; !untold_.empty() && writes_.is_durable(untold_.front().write); untold_.pop_front()) {
        Untold& untold = untold_.front();
        BookedCommand* const command = find(untold.ticket);
        if (command == nullptr ||
            (command->told == CommandState::accepted && command->saved_receipts == untold.receipts)) {
            continue;
        }
        command->told = command->told == CommandState::accepted ? command->told : untold.state;
        command->saved_receipts = std::move(untold.receipts);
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

const BookedCommand* CommandBook::find_retry(const std::string& retry_key) const {
    const auto command = by_retry_key_.find(retry_key);
    return command == by_retry_key_.end() ? nullptr : command->second;
}

std::vector<BookedCommand*> CommandBook::find_stamped(Stamp stamp) const {
    return all_with(by_stamp_, stamp);
}

std::vector<BookedCommand*> CommandBook::find_tagged(RetryTag tag) const {
    return all_with(by_tag_, tag);
}

std::uint64_t CommandBook::next_sequence() const {
    return commands_.empty() ? 0 : commands_.rbegin()->first + 1;
}

}  // namespace emberline
