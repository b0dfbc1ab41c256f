#include "core/service/admin/enclosures.h"

#include "core/entry/command_body.h"

namespace emberline {

Enclosures sort_enclosures(const History& history, std::span<const Bytes> enclosed,
                           const PublicKey& authority, const AdminChain& chain) {
    Enclosures sorted;
    std::vector<Draft> enrolments;
    // It may know of later ones, in a gap that it is about to give up.
    auto count = static_cast<AdminNumber>(std::ranges::count_if(
        chain.links(), [&](const AdminChain::Link& link) { return link.index <= history.base_index; }));
    AdminName last = chain.name_of(count);
    for (const Bytes& bytes : enclosed) {
        if (!is_order_of(authority, bytes)) {
            continue;
        }
        if (const auto order = read_order_as<UnitRecord>(bytes);
            order && order->number == count + 1 && order->previous == last) {
            sorted.entries.push_back(seal({.payload = bytes}));
            last = name_of_admin_record(bytes);
            ++count;
        } else if (read_order_as<Enrolment>(bytes)) {
            enrolments.push_back(seal({.payload = bytes}));
        } else if (const auto page = read_order_as<KeyPage>(bytes); page && page->number == history.key) {
            sorted.pages.push_back(bytes);
        }
    }
    std::ranges::move(enrolments, std::back_inserter(sorted.entries));
    sorted.has_all_orders = count >= history.orders;
    return sorted;
}

}  // namespace emberline
