#include "core/transport/plan/plan_codec.h"

#include <utility>

#include "core/wire/survey.h"

namespace emberline {

namespace {

constexpr std::uint64_t id_max = (1U << node_bits) - 1;
constexpr std::size_t page_bits_max = 8 * (notice_bytes_max - 32);  // with room for one more node
constexpr Stamp page_lifetime = std::chrono::seconds{30} / stamp_tick;

bool is_spreading(const Notice& page, Stamp mesh_time) {
    return std::cmp_greater(page.version, mesh_time - page_lifetime) &&
           std::cmp_less(page.version, mesh_time + page_lifetime);
}

}  // namespace

std::vector<Notice> plan_notices(const FieldPlan& plan, Stamp posted) {
    const auto version = static_cast<std::uint64_t>(posted);
    std::vector<Notice> pages;
    for (auto next = plan.slots.begin(); next != plan.slots.end() && pages.size() < plan_pages_max;) {
        BitWriter out;
        write_plan_summary(out, plan.summary);
        for (std::uint64_t last = 0; next != plan.slots.end() && out.bit_count() < page_bits_max; ++next) {
            const auto id = static_cast<std::uint64_t>(next->first);
            out.number(id - std::exchange(last, id));
            write_slots(out, next->second);
        }
        out.number(0);
        pages.push_back({{Topic::slot_plan, no_node, pages.size()}, version, std::move(out).take()});
    }
    return pages;
}

void hear_plan_page(GossipStore& store, Stamp mesh_time, const Notice& page) {
    if (is_spreading(page, mesh_time) && read_plan_page(page)) {
        store.post(page);
    }
}

void retire_plan_pages(GossipStore& store, Stamp mesh_time) {
    for (auto next = store.notices().lower_bound({.topic = Topic::slot_plan});
         next != store.notices().end() && next->first.topic == Topic::slot_plan;) {
        if (const Notice& page = (next++)->second; !is_spreading(page, mesh_time)) {
            store.retire(NoticeKey{page.key});
        }
    }
}

std::optional<FieldPlan> read_plan_page(const Notice& notice) {
    BitReader in{notice.body};
    FieldPlan page{.summary = read_plan_summary(in)};
    std::uint64_t id = 0;
    while (const std::uint64_t gap = in.number_up_to(id_max - id)) {
        id += gap;
        page.slots[static_cast<NodeId>(id)] = read_slots(in);
    }
    const bool is_sound = in.ok() && notice.key.author == no_node && notice.key.detail < plan_pages_max;
    return is_sound ? std::optional{std::move(page)} : std::nullopt;
}

}  // namespace emberline
