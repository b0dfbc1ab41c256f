// Lists of links: the neighbours', this node's own, and the one that it kept from an earlier boot.
#include "core/transport/mac/hello_timer.h"
#include "core/transport/mac/neighbours.h"

namespace emberline {

namespace {

constexpr std::ptrdiff_t few_forwarders = 12;
constexpr int common_unknown = 6;  // as in an even field

}  // namespace

void Neighbours::remember(Instant now, std::vector<Link> links) {
    remembered_at_ = now;
    remembered_ = std::move(links);
    for (const Link& link : remembered_) {
        unmet_.push_back(link.from);
    }
}

const Link* Neighbours::remembered(NodeId node) const {
    const auto link = std::ranges::find(remembered_, node, &Link::from);
    return link == remembered_.end() ? nullptr : &*link;
}

bool Neighbours::is_as_remembered() const {
    const auto strangers = std::ranges::count_if(table_, [&](const Neighbour& neighbour) {
        return neighbour.is_listed() && !neighbour.is_mobile() && !remembers(neighbour.id);
    });
    return std::cmp_less_equal(2 * strangers, count());
}

float Neighbours::remembered_share() const {
    const auto known = std::ranges::count_if(
        table_, [&](const Neighbour& neighbour) { return neighbour.hello && remembers(neighbour.id); });
    return static_cast<float>(known + 1) / static_cast<float>(remembered_.size() + 1);
}

// Where nodes stand close a list is partial, so its sender is taken to hear whom this node hears. Otherwise
// the slots of those left out would seem to be free. But forwarders are listed first, and while they are few
// a link from one is not assumed to work: that would hide a gap in the backbone. Nor is one
// from an outsider, whose own list is whole.
void Neighbours::complete(Hello& hello, const Neighbour& sender) const {
    if (hello.crowded) {
        std::erase_if(hello.links,
                      [&](const Link& link) { return link.schedule.slots == 0 && link.from != self_; });
    }
    const bool are_few = std::ranges::count_if(table_, &Neighbour::is_forwarder) <= few_forwarders;
    for (const Neighbour& other : table_) {
        if (other.slots() != 0 && other.id != sender.id && other.hello->may_hear(sender.id) &&
            hello.links.size() < neighbours_max && hello.link_from(other.id) == nullptr) {
            Link& link = hello.links.emplace_back(link_from(other));
            link.quality = other.is_forwarder() && are_few ? 0 : link.quality;
        }
    }
}

void Neighbours::hear_hello(NeighbourIndex index, Hello hello) {
    Neighbour& neighbour = table_[index];
    neighbour.hellos_without_me = hello.may_hear(self_) ? 0 : neighbour.hellos_without_me + 1;
    if (!hello.is_follower() && hello.is_partial()) {
        complete(hello, neighbour);
    }
    neighbour.hello = std::move(hello);
    outdate_reach(index);
}

Schedule Neighbours::newest_schedule(const Link& link) const {
    const Neighbour* const known = find(link.from);
    return known != nullptr && known->hello ? known->hello->schedule : link.schedule;
}

Link Neighbours::link_from(const Neighbour& neighbour) const {
    // Or neighbours would take a rebooted node for uncovered, and change roles and slots to suit.
    const Link* const former = neighbour.hello ? nullptr : remembered(neighbour.id);
    Link link = former != nullptr ? *former : Link{.from = neighbour.id, .common = common_unknown};
    link.signal_db = neighbour.signal_db;
    link.quality = neighbour.absent ? 0 : neighbour.quality();
    if (neighbour.hello) {
        link.schedule = neighbour.hello->schedule;
        link.mutual = neighbour.hellos_without_me == 0 && !neighbour.is_follower();
    }
    return link;
}

int Neighbours::common_with(const Neighbour& neighbour) const {
    const Hello& hello = *neighbour.hello;
    if (neighbour.reviews_as_supplier > 0 && neighbour.slots() != 0) {
        return 0;
    }
    // A guest passes nothing on, and a link that was only assumed may not work, so neither is a second path.
    return static_cast<int>(std::ranges::count_if(hello.links, [&](const Link& theirs) {
        return theirs.schedule.slots != 0 && (theirs.quality > 0 || !hello.is_partial()) &&
               find(theirs.from) != nullptr;
    }));
}

std::vector<Link> Neighbours::links(Instant now) const {
    std::vector<Link> links;
    links.reserve(table_.size());
    for (const Neighbour& neighbour : table_) {
        if (neighbour.is_listed()) {
            Link& link = links.emplace_back(link_from(neighbour));
            link.common = neighbour.hello ? common_with(neighbour) : link.common;
        }
    }
    // Those not heard yet still own their slots, and may be unheard only because these collide here. Their
    // leases run from the boot: a short one for their cover, and a long one for their slots.
    const Duration uptime = now - remembered_at_;
    if (!unmet_.empty() && !mobile_ && uptime < lease_hellos * hello_gap::fixed && is_as_remembered()) {
        for (std::size_t next = 0; next < unmet_.size() && links.size() < neighbours_max; ++next) {
            Link& link = links.emplace_back(*remembered(unmet_[next]));
            link.quality = uptime < lease_hellos * hello_gap::mobile ? link.quality : 0;
        }
    }
    std::ranges::sort(links, std::greater{}, [](const Link& link) {
        return std::tuple{link.schedule.forwarder, link.schedule.slots != 0, link.signal_db, link.from};
    });
    return links;
}

}  // namespace emberline
