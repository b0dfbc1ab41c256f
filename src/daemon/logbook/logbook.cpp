#include "daemon/logbook/logbook.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "daemon/api/documents.h"

namespace emberline {
namespace {

constexpr std::string_view first_try_prefix = "first-try/";

Bytes bytes_of(const Document& document) {
    const std::string text = to_line(document);
    return {text.begin(), text.end()};
}

Bytes encode(const DayClock::Span& span) {
    const DayClock::Reading& reading = span.reading;
    return bytes_of({{"last", span.last},
                     {"delivered", reading.delivered},
                     {"mesh_time", reading.mesh_time},
                     {"unbroken_since", reading.unbroken_since},
                     {"unix_ms", reading.day_time.time_since_epoch().count()},
                     {"stamp_s", reading.stamp_s}});
}

void restore(DayClock& clock, const Bytes& bytes) {
    const auto saved = nlohmann::json::parse(bytes);
    DayClock::Span span{
        .last = saved.at("last"),
        .reading = {.delivered = saved.at("delivered"),
                    .mesh_time = saved.at("mesh_time"),
                    .unbroken_since = saved.at("unbroken_since"),
                    .day_time = DayTime{DayTime::duration{saved.at("unix_ms").get<std::int64_t>()}},
                    .stamp_s = saved.at("stamp_s")}};
    // Release 2.0.0 could mark the later entries of a span as estimated.
    if (const Stamp doubted = saved.value("doubted_through", Stamp{}); doubted > 0) {
        if (const auto sure = saved.value("doubted_after", LogIndex{}); sure >= span.reading.delivered) {
            clock.restore({sure, span.reading});
            if (sure >= span.last) {
                return;
            }
        }
        span.reading.unbroken_since = std::max(span.reading.unbroken_since, doubted - 1);
    }
    clock.restore(span);
}

}  // namespace

Logbook::Logbook(const std::filesystem::path& data, NodeConfig console, const RosterLog* roster)
    : folder_(data / logbook_folder), console_(std::move(console)), roster_(roster) {
    if (exists(folder_)) {
        for (const auto& [key, bytes] : store().recover().records) {
            if (key.starts_with(first_try_prefix)) {
                const auto saved = nlohmann::json::parse(bytes);
                first_tries_[saved.at("index")] = saved.at("stamp");
            } else {
                restore(clock_, bytes);
            }
        }
    }
}

void Logbook::note(const DayClock::Reading& reading) {
    if (const std::optional<DayClock::Span> span = clock_.note(reading)) {
        unsaved_records_[fmt::format("clock/{}", span->reading.delivered)] = encode(*span);
    }
}

// After a `go-on` the index may be another entry's, so the stamp goes with it.
void Logbook::note_first_try(const CommandUpdate& progress) {
    if (progress.is_repeat && progress.index && progress.stamp && !progress.receipts.empty() &&
        std::exchange(first_tries_[*progress.index], *progress.stamp) != *progress.stamp) {
        unsaved_records_[fmt::format("{}{}", first_try_prefix, *progress.index)] =
            bytes_of({{"index", *progress.index}, {"stamp", *progress.stamp}});
    }
}

void Logbook::note(const CommandUpdate& progress) {
    note_first_try(progress);
    if (progress.index && !progress.receipts.empty()) {
        unsaved_commands_.insert_or_assign(*progress.index, with_recorded_receipts(progress));
    }
    if (unsaved_commands_.size() > commands_known_max) {  // only if the logbook cannot be written
        unsaved_commands_.erase(unsaved_commands_.begin());
    }
}

void Logbook::recall(const CommandUpdate& progress) {
    note_first_try(progress);
    if (progress.index && !progress.receipts.empty() &&
        (!store_ || store_->read_entry(*progress.index) != receipts_of(progress))) {
        note(progress);
    }
}

std::optional<DayClock::Date> Logbook::date_of(const Entry& entry) const {
    // An inherited entry's stamp is in another mesh's time.
    return entry.index > console_.inheritance.entries
               ? clock_.date_of(entry.index, entry.stamp, entry.lead.value_or(0))
               : std::nullopt;
}

EntryRecord Logbook::record_of(const Entry& entry) const {
    EntryRecord record;
    if (const std::optional<DayClock::Date> date = date_of(entry)) {
        record = {.time = utc_text(date->time), .clock = console_.id, .estimated = date->estimated};
    }
    if (const auto retried = first_tries_.find(entry.index);
        entry.console == console_.id || (retried != first_tries_.end() && retried->second == entry.stamp)) {
        const Bytes receipts = receipts_at(entry.index);
        record.receipts.assign(receipts.begin(), receipts.end());
    }
    return record;
}

Bytes Logbook::receipts_at(LogIndex index) const {
    if (const auto unsaved = unsaved_commands_.find(index); unsaved != unsaved_commands_.end()) {
        return receipts_of(unsaved->second);
    }
    if (const auto salvaged = salvaged_.find(index); salvaged != salvaged_.end()) {
        return salvaged->second;
    }
    return store_ ? store_->read_entry(index).value_or(Bytes{}) : Bytes{};
}

// The retry of a command that the node has forgotten begins with blank receipts.
CommandUpdate Logbook::with_recorded_receipts(CommandUpdate progress) const {
    if (!progress.is_repeat) {
        return progress;
    }
    const auto recorded = nlohmann::json::parse(receipts_at(progress.index.value()), nullptr, false);
    if (!recorded.is_array()) {  // as if another console gave the first try
        return progress;
    }
    for (const auto& told : recorded) {
        const auto receipt =
            std::ranges::find(progress.receipts, told.at("target").get<NodeId>(), &Receipt::target);
        const auto state = static_cast<ReceiptState>(
            std::ranges::find(receipt_state_names, told.at("state").get<std::string>()) -
            receipt_state_names.begin());
        if (receipt != progress.receipts.end() && receipt->state < std::min(state, ReceiptState::done)) {
            receipt->state = state;
            if (told.contains("reason")) {
                progress.reasons[receipt->target] = told.at("reason");
            }
        }
    }
    return progress;
}

Bytes Logbook::receipts_of(const CommandUpdate& progress) const {
    static const RosterLog nameless;
    return bytes_of(
        command_document(console_, {.progress = progress}, roster_ != nullptr ? *roster_ : nameless)
            .at("receipts"));
}

WriteBatch Logbook::unsaved() const {
    WriteBatch batch{.records = {unsaved_records_.begin(), unsaved_records_.end()}};
    batch.entries = salvaged_;
    for (const auto& [index, progress] : unsaved_commands_) {
        batch.entries[index] = receipts_of(progress);
    }
    return batch;
}

Store& Logbook::store() {
    return store_ ? *store_ : store_.emplace(folder_, console_.mesh, console_.id, Store::no_patience);
}

void Logbook::renew_if_removed(LogIndex last) {
    if (!store_ || !store_->has_lost_its_files()) {
        return;
    }
    unsaved_records_.merge(store_->recover().records);
    for (LogIndex index = 1; index <= last; ++index) {
        if (std::optional<Bytes> receipts = store_->read_entry(index)) {
            salvaged_.emplace(index, std::move(*receipts));
        }
    }
    store_.reset();
}

void Logbook::on_saved(const WriteBatch& batch) {
    std::erase_if(salvaged_, [&](const auto& receipts) { return batch.entries.contains(receipts.first); });
    std::erase_if(unsaved_records_, [&](const auto& record) {
        const auto saved = batch.records.find(record.first);
        return saved != batch.records.end() && saved->second == record.second;
    });
    std::erase_if(unsaved_commands_, [&](const auto& command) {
        const auto saved = batch.entries.find(command.first);
        return saved != batch.entries.end() && saved->second == receipts_of(command.second);
    });
}

}  // namespace emberline
