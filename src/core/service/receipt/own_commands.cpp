#include "core/service/receipt/own_commands.h"

#include <utility>

#include "core/service/command/command_body.h"
#include "core/service/receipt/receipt_inbox.h"

namespace emberline {

namespace {
using Fact = OwnCommands::Fact;
constexpr std::array all_facts{Fact::came_in_time, Fact::failed_before, Fact::skipped};
constexpr std::size_t kept_max = 256;
}  // namespace

OwnCommands::OwnCommands(const Records& records, WriteQueue& writes, Log& log) : writes_(writes), log_(log) {
    const auto record = records.find(own_commands_key);
    BitReader in{record == records.end() ? ByteView{} : ByteView{record->second}};
    for (const Fact fact : all_facts) {
        std::map<LogIndex, LogMark>& marks = facts_[fact];
        for (std::uint64_t left = in.number_up_to(kept_max); left > 0; --left) {
            const LogIndex index = in.number_up_to(log_index_max);
            marks[index] = static_cast<LogMark>(in.bits(log_mark_bits));
        }
        if (!in.ok()) {
            marks.clear();
        }
    }
}

void OwnCommands::save() {
    BitWriter out;
    for (const auto& [fact, marks] : facts_) {
        out.number(marks.size());
        for (const auto& [index, mark] : marks) {
            out.number(index);
            out.bits(static_cast<std::uint64_t>(mark), log_mark_bits);
        }
    }
    writes_.put(own_commands_key, std::move(out).take());
}

LogMark OwnCommands::mark_for(Fact fact, LogIndex index) const {
    const std::optional<LogHash> hash = log_.entry_store().hash_at(index);
    return hash && fact != Fact::skipped ? mark_of(*hash) : LogMark::none;
}

void OwnCommands::note(Fact fact, LogIndex index) {
    std::map<LogIndex, LogMark>& marks = facts_.at(fact);
    is_saved_ = is_saved_ && knows(fact, index);
    marks[index] = mark_for(fact, index);
    if (marks.size() > kept_max) {
        marks.erase(marks.begin());
    }
}

void OwnCommands::on_delivered(Instant now, const Entry& entry) {
    if (entry.expires_after_s) {
        unjudged_.emplace(entry.index, now);
    }
    if (unjudged_.size() > kept_max) {
        unjudged_.erase(unjudged_.begin());
    }
}

void OwnCommands::judge_arrivals(
    const std::function<std::optional<bool>(const Entry&, Instant)>& was_in_time) {
    std::erase_if(unjudged_, [&](const auto& arrival) {
        const std::optional<Entry> entry = log_.entry(arrival.first);
        const std::optional<bool> answer = entry ? was_in_time(*entry, arrival.second) : false;
        if (answer == true) {
            note(Fact::came_in_time, arrival.first);
        }
        return answer.has_value();
    });
}

void OwnCommands::hear_sheet(ReceiptSheet of_own_id) {
    if (!of_own_id.outcomes.empty() && (!heard_ || of_own_id.through >= heard_->through)) {
        heard_ = std::move(of_own_id);
    }
    on_log_changed();
}

void OwnCommands::hear_request(NodeId self, const ReceiptRequest& request) {
    for (const OpenReceipt& open : request) {
        if (open.target == self) {
            asked_[open.index] |= open.failed;
        }
        if (asked_.size() > kept_max) {
            asked_.erase(asked_.begin());
        }
    }
    on_log_changed();
}

void OwnCommands::on_log_changed() {
    if (heard_ && heard_->through <= log_.delivered()) {
        const bool is_of_this_log = is_of_log(*heard_, log_);
        for (const EntryOutcome& reported : heard_->outcomes) {
            if (is_of_this_log && reported.outcome == Outcome::failed) {
                note(Fact::failed_before, reported.index);
            }
        }
        heard_.reset();
    }
    std::erase_if(asked_, [this](const auto& asked) {
        const auto [index, has_failed] = asked;
        const bool is_skipped = index < log_.first_index();
        if (has_failed ? !is_skipped && index <= log_.delivered() : is_skipped) {
            note(has_failed ? Fact::failed_before : Fact::skipped, index);
            return true;
        }
        return false;
    });
    if (!std::exchange(is_saved_, true)) {
        save();
    }
}

bool OwnCommands::knows(Fact fact, LogIndex index) const {
    const std::map<LogIndex, LogMark>& marks = facts_.at(fact);
    const auto known = marks.find(index);
    return known != marks.end() && known->second == mark_for(fact, index);
}

std::optional<LogIndex> OwnCommands::newest_skipped() const {
    const std::map<LogIndex, LogMark>& skipped = facts_.at(Fact::skipped);
    const auto end = skipped.lower_bound(log_.first_index());
    return end == skipped.begin() ? std::nullopt : std::optional{std::prev(end)->first};
}

}  // namespace emberline
