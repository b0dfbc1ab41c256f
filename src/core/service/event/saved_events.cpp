#include "core/service/event/saved_events.h"

namespace emberline {

namespace {
constexpr std::uint64_t number_max = std::uint64_t{1} << 48U;
}

SavedEvents::SavedEvents(std::string prefix, const Records& records, WriteQueue& writes, Instant now)
    : prefix_(std::move(prefix)), writes_(writes) {
    for (auto record = records.lower_bound(prefix_);
         record != records.end() && record->first.starts_with(prefix_); ++record) {
        BitReader in{record->second};
        const std::uint64_t number = in.number_up_to(number_max);
        if (UnitEvent event = read_event(in); in.ok()) {
            items_[number] = {{std::move(event), now}};
        }
    }
}

SavedEvents::Item& SavedEvents::add(Instant now, const UnitEvent& event) {
    const std::uint64_t number = items_.empty() ? 0 : items_.rbegin()->first + 1;
    BitWriter out;
    out.number(number);
    write_event(out, event);
    return items_[number] = {{event, now},
                             writes_.put(prefix_ + std::to_string(number), std::move(out).take())};
}

void SavedEvents::erase(Items::iterator item) {
    writes_.erase(prefix_ + std::to_string(item->first));
    items_.erase(item);
}

SavedEvents::Items::iterator SavedEvents::find(const UnitEvent& event) {
    return std::ranges::find_if(items_, [&](const auto& item) { return item.second.event.is(event); });
}

}  // namespace emberline
