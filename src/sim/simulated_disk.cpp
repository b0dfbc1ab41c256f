#include "sim/simulated_disk.h"

#include <xxhash.h>

#include <utility>

#include "core/replica/log/log_records.h"

namespace emberline {
namespace {

constexpr double unsynced_survival_chance = 0.5;

}  // namespace

std::size_t EntryPool::Hash::operator()(const Bytes& entry) const {
    return XXH3_64bits(entry.data(), entry.size());
}

std::optional<Bytes> SimulatedDisk::read_entry(LogIndex index) const {
    if (index >= folder.entries.size() || folder.entries[index] == nullptr) {
        return std::nullopt;
    }
    return *folder.entries[index];
}

void SimulatedDisk::start_write(WriteBatch batch) {
    unsynced_ = std::move(batch);
}

bool SimulatedDisk::sync() {
    if (!full) {
        apply_unsynced();
    }
    return !full;
}

void SimulatedDisk::lose_power() {
    if (unsynced_ && random_.chance(unsynced_survival_chance)) {
        apply_unsynced();
    }
    unsynced_.reset();
}

void SimulatedDisk::apply_unsynced() {
    if (on_saved) {
        on_saved(*unsynced_);
    }
    if (unsynced_->records.contains(log_late_start_key)) {
        folder.first_index_max = any_first_index;
    }
    for (auto& [key, value] : unsynced_->records) {
        if (value) {
            folder.records.insert_or_assign(key, std::move(*value));
        } else {
            folder.records.erase(key);
        }
    }
    for (auto& [index, entry] : unsynced_->entries) {
        folder.entries.resize(std::max<std::size_t>(folder.entries.size(), index + 1));
        folder.entries[index] = pool_->share(std::move(entry));
    }
    folder.damaged = false;
    unsynced_.reset();
}

bool SimulatedDisk::damage_entry() {
    if (folder.entries.size() <= 1) {
        return false;
    }
    const LogIndex index = 1 + random_.below(folder.entries.size() - 1);
    return std::exchange(folder.entries[index], nullptr) != nullptr;
}

bool SimulatedDisk::damage_record() {
    if (folder.records.empty()) {
        return false;
    }
    const auto place = static_cast<std::ptrdiff_t>(random_.below(folder.records.size()));
    folder.records.erase(std::next(folder.records.begin(), place));
    folder.damaged = true;
    return true;
}

}  // namespace emberline
