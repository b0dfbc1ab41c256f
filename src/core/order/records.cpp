#include "core/order/records.h"

#include <fmt/format.h>

#include "core/base/require.h"
#include "core/order/codec.h"

namespace emberline::ordering {

static_assert(boots_kept <= consoles_max, "lists are read with that bound");

namespace {

constexpr std::string_view parcel_prefix = "order/parcel/";
constexpr const char* views_key = "order/views";
constexpr const char* frontier_key = "order/frontier";
constexpr const char* boots_key = "order/boots";
constexpr const char* vote_key = "order/vote";
constexpr const char* strikes_key = "order/strikes";

std::string parcel_key(const Parcel& parcel) {
    return fmt::format("{}{}/{}", parcel_prefix, parcel.lane, parcel.stamp);
}

[[noreturn]] void refuse(const std::string& key) {
    throw InputError(fmt::format("the saved record {} is intact, but not in this program's format", key));
}

template <class T>
void load(const Records& records, const std::string& key, T& value) {
    if (const auto record = records.find(key); record != records.end()) {
        std::optional<T> decoded = decode<T>(record->second);
        if (!decoded) {
            refuse(key);
        }
        value = std::move(*decoded);
    }
}

}  // namespace

Saved read_records(const Records& records, const NodeConfig& config) {
    Checkpoint views{.ledger = {.view = founding_view(config)}};
    load(records, views_key, views);
    Saved saved{.ledger = std::move(views.ledger), .decision = std::move(views.decision)};
    load(records, frontier_key, saved.ledger.frontier);
    if (!saved.ledger.is_consistent()) {
        refuse(frontier_key);
    }
    load(records, boots_key, saved.boots);
    load(records, vote_key, saved.vote);
    load(records, strikes_key, saved.strikes);
    for (const auto& [key, value] : records) {
        if (key.starts_with(parcel_prefix)) {
            load(records, key, saved.parcels.emplace_back());
        }
    }
    return saved;
}

Records boot_records(const std::vector<BootId>& boots) {
    return {{boots_key, encode(boots)}};
}

void RecordKeeper::save_views(const Ledger& ledger, const std::optional<Decision>& decision) {
    writes_.put(views_key, encode(Checkpoint{.ledger = ledger, .decision = decision}));
    save_frontier(ledger.frontier);
}

void RecordKeeper::save_frontier(const Frontier& frontier) {
    writes_.put(frontier_key, encode(frontier));
}

WriteId RecordKeeper::save_parcel(const Parcel& parcel) {
    return writes_.put(parcel_key(parcel), encode(parcel));
}

void RecordKeeper::erase_parcel(const Parcel& parcel) {
    writes_.erase(parcel_key(parcel));
}

void RecordKeeper::save_boots(const std::vector<BootId>& boots) {
    writes_.put(boots_key, encode(boots));
}

WriteId RecordKeeper::save_vote(const Vote& vote) {
    return writes_.put(vote_key, encode(vote));
}

void RecordKeeper::save_strikes(std::uint64_t strikes) {
    writes_.put(strikes_key, encode(strikes));
}

}  // namespace emberline::ordering
