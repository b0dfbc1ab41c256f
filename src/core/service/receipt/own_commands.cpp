#include "core/service/receipt/own_commands.h"

#include <ranges>
#include <utility>

#include "core/disk/records.h"
#include "core/entry/address.h"

namespace emberline {

namespace {
constexpr std::size_t kept_max = 256;
}  // namespace

OwnCommands::OwnCommands(const Records& records, WriteQueue& writes, Log& log) : writes_(writes), log_(log) {
    BitReader in{record_at(records, own_commands_key)};
    for (Marks unused; Marks* const marks : {&timely_, &unused, &skipped_}) {
        for (std::uint64_t left = in.number_up_to(kept_max); left > 0; --left) {
            const LogIndex index = in.number_up_to(log_index_max);
            (*marks)[index] = static_cast<LogMark>(in.bits(log_mark_bits));
        }
        if (!in.ok()) {
            marks->clear();
        }
    }
}

LogMark OwnCommands::mark_at(LogIndex index) const {
    const std::optional<LogHash> hash = log_.entry_store().hash_at(index);
    return hash ? mark_of(*hash) : LogMark::none;
}

void OwnCommands::note(Marks& marks, LogIndex index, LogMark mark) {
    is_saved_ = is_saved_ && marks.contains(index) && marks[index] == mark;
    marks[index] = mark;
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
            note(timely_, arrival.first, mark_at(arrival.first));
        }
        return answer.has_value();
    });
}

void OwnCommands::hear_request(NodeId self, const ReceiptRequest& request) {
    for (const OpenReceipt& open : request) {
        if (open.target == self) {
            asked_[open.index] = open.topic;
        }
        if (asked_.size() > kept_max) {
            asked_.erase(asked_.begin());
        }
    }
    on_log_changed();
}

void OwnCommands::on_log_changed() {
    for (; !asked_.empty() && asked_.begin()->first < log_.first_index(); asked_.erase(asked_.begin())) {
        note(skipped_, asked_.begin()->first, LogMark{asked_.begin()->second});
    }
    if (std::exchange(is_saved_, true)) {
        return;
    }
    BitWriter out;
    for (const Marks& marks : {timely_, Marks{}, skipped_}) {
        out.number(marks.size());
        for (const auto& [index, mark] : marks) {
            out.number(index);
            out.bits(static_cast<std::uint64_t>(mark), log_mark_bits);
        }
    }
    writes_.put(own_commands_key, std::move(out).take());
}

bool OwnCommands::came_in_time(LogIndex index) const {
    return timely_.contains(index) && timely_.at(index) == mark_at(index);
}

bool OwnCommands::may_be_forgotten(LogIndex index) const {
    return timely_.size() >= kept_max && index < timely_.begin()->first;
}

std::optional<LogIndex> OwnCommands::newest_skipped(std::string_view topic) const {
    for (const auto& [index, code] : skipped_ | std::views::reverse) {
        if (index < log_.first_index() &&
            (topic.empty() || code == LogMark::none || code == LogMark{code_of(topic)})) {
            return index;
        }
    }
    return std::nullopt;
}

}  // namespace emberline
