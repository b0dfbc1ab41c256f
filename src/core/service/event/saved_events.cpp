#include "core/service/event/saved_events.h"

#include "core/disk/records.h"

namespace emberline {

namespace {
constexpr std::uint64_t number_max = std::uint64_t{1} << 48U;
constexpr unsigned cursor_bits = 8 * sizeof(EventCursor);
}  // namespace

SavedEvents::SavedEvents(std::string prefix, const Records& records, WriteQueue& writes, Instant now)
    : prefix_(std::move(prefix)), writes_(writes) {
    for (const auto& [key, bytes] : records_under(records, prefix_)) {
        BitReader in{bytes};
        const std::uint64_t number = in.number_up_to(number_max);
        if (Item item{{read_event(in), now}, EventCursor{in.bits(cursor_bits)}, in.flag()}; in.ok()) {
            BitReader rest{in.rest()};  // an earlier release wrote less of it, which reads as zeros
            item.event.raised_before = index_if_any(rest.number());
            item.is_past = rest.flag();
            item.may_be_revoked = rest.flag();
            item.orders = static_cast<AdminNumber>(rest.number_up_to(~AdminNumber{0}));
            items_[number] = std::move(item);
        }
    }
}

SavedEvents::Item& SavedEvents::add(Instant now, const UnitEvent& event, EventCursor cursor,
                                    std::optional<AdminNumber> orders) {
    const std::uint64_t number = items_.empty() ? 0 : items_.rbegin()->first + 1;
    Item& item = items_[number] = {{event, now}, cursor};
    item.orders = orders.value_or(0);
    item.may_be_revoked = orders.has_value();
    item.write = save(number, item);
    return item;
}

WriteId SavedEvents::save(std::uint64_t number, const Item& item) {
    BitWriter out;
    out.number(number);
    write_event(out, item.event);
    out.bits(static_cast<std::uint64_t>(item.cursor), cursor_bits);
    out.flag(item.is_spread);
    BitWriter rest;
    rest.number(item.event.raised_before.value_or(0));
    rest.flag(item.is_past);
    rest.flag(item.may_be_revoked);
    rest.number(item.orders);
    out.raw(rest.bytes());
    return writes_.put(prefix_ + std::to_string(number), std::move(out).take());
}

void SavedEvents::erase(Items::iterator item) {
    writes_.erase(prefix_ + std::to_string(item->first));
    items_.erase(item);
}

SavedEvents::Items::iterator SavedEvents::find(const UnitEvent& event) {
    return std::ranges::find_if(items_, [&](const auto& item) { return item.second.event.is(event); });
}

}  // namespace emberline
