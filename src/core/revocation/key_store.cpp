#include "core/revocation/key_store.h"

#include <fmt/core.h>

#include <ranges>

#include "core/base/bits.h"
#include "core/disk/records.h"
#include "core/order/watermarks.h"
#include "core/revocation/key_wrap.h"

namespace emberline {

namespace {

constexpr const char* key_record = "authority/key";
constexpr std::string_view page_prefix = "authority/page/";

std::string record_of(KeyNumber number, std::size_t page) {
    return fmt::format("{}{}/{}", page_prefix, number, page);
}

NoticeKey notice_key_of(std::size_t page) {
    return {.topic = Topic::key_page, .detail = page};
}

NoticeKey handed_on_key_of(KeyNumber number, std::size_t page) {
    return {.topic = Topic::key_page, .detail = std::uint64_t{number} << 8 * sizeof(KeyNumber) | page};
}

// The notices that hand on pages of keys up to that one.
auto handed_on_in(const GossipStore& gossip_store, KeyNumber through) {
    return std::ranges::subrange(
        gossip_store.notices().lower_bound(handed_on_key_of(1, 0)),
        gossip_store.notices().upper_bound(handed_on_key_of(through, key_pages_max)));
}

}  // namespace

KeyStore::KeyStore(const NodeConfig& config, const Records& records, WriteQueue& writes,
                   GossipStore& gossip_store)
    : KeyFeed(config), config_(config), writes_(writes), gossip_store_(gossip_store) {
    if (!config.credentials) {
        return;
    }
    load_key(records);
    for (const auto& [key, bytes] : records_under(records, page_prefix)) {
        const std::optional<KeyPage> page = read_order_as<KeyPage>(bytes);
        if (!page || !keep(*page, bytes)) {
            writes_.erase(key);
        }
    }
}

// It is saved wrapped, so a data folder without its bundle gives no key away.
void KeyStore::load_key(const Records& records) {
    if (const auto record = records.find(key_record); record != records.end()) {
        BitReader in{record->second};
        const auto saved = static_cast<KeyNumber>(in.number_up_to(~KeyNumber{0}));
        KeyWrap wrap{};
        std::ranges::copy(in.raw(wrap.size()), wrap.begin());
        if (unwrap(saved, wrap)) {
            forget_before(saved);
        }
    }
}

bool KeyStore::unwrap(KeyNumber later, const KeyWrap& wrap) {
    if (later <= number() || !config_.credentials) {
        return false;
    }
    const std::optional<MeshKey> key = unwrap_key(config_.credentials->own, later, wrap);
    if (key) {
        add_key(later, *key);
    }
    return key.has_value();
}

bool KeyStore::lacks(const KeyPage& page) const {
    const auto held = pages_.find(page.number);
    return page.number >= number() &&
           (held == pages_.end() || !held->second.signed_pages.contains(page.page));
}

bool KeyStore::keep(const KeyPage& page, ByteView signed_page) {
    if (!lacks(page) || !is_order_of(config_.credentials.value().authority, signed_page)) {
        return false;
    }
    Pages& held = pages_[page.number];
    const Bytes& kept = held.signed_pages[page.page] = {signed_page.begin(), signed_page.end()};
    held.wraps.insert(page.wraps.begin(), page.wraps.end());
    if (page.number == number()) {
        gossip_store_.post({notice_key_of(page.page), page.number, kept});
    } else if (held.signed_pages.size() == page.pages) {
        // No sooner, or part of the mesh could move to a key for which the rest never get their wraps.
        next_ = std::max(next_.value_or(0), page.number);
        if (const auto own = held.wraps.find(config_.id); own != held.wraps.end()) {
            unwrap(page.number, own->second);
        }
    }
    news_ = true;
    return true;
}

void KeyStore::add_page(const KeyPage& page, ByteView signed_page) {
    if (keep(page, signed_page)) {
        writes_.put(record_of(page.number, page.page), {signed_page.begin(), signed_page.end()});
    }
}

void KeyStore::hear(const Notice& notice) {
    const std::optional<KeyPage> page = read_order_as<KeyPage>(notice.body);
    if (!config_.credentials || !page || notice.version != page->number) {
        return;
    }
    if (page->number == number() && notice.key == notice_key_of(page->page)) {
        add_page(*page, notice.body);
    } else if (page->number > number()) {
        hand_on(*page, notice.body);
    }
}

void KeyStore::hand_on(const KeyPage& page, const Bytes& signed_page) {
    const NoticeKey key = handed_on_key_of(page.number, page.page);
    const auto held = gossip_store_.notices().find(key);
    if ((held == gossip_store_.notices().end() || held->second.body < signed_page) &&
        is_order_of(config_.credentials.value().authority, signed_page)) {
        gossip_store_.post({key, page.number, signed_page});
        news_ = true;
    }
}

std::vector<Bytes> KeyStore::handed_on() const {
    std::vector<Bytes> pages;
    for (const auto& [key, notice] : handed_on_in(gossip_store_, ~KeyNumber{0})) {
        pages.push_back(notice.body);
    }
    return pages;
}

bool KeyStore::doubts_keys_of(ViewNumber view) const {
    return is_left_behind(view, history_);
}

bool KeyStore::borrow(KeyNumber later, const KeyWrap& wrap) {
    return !next_ && unwrap(later, wrap);
}

void KeyStore::switch_to_next() {
    if (next_ && keys().contains(*next_)) {
        switch_to(*next_);
    }
}

void KeyStore::hear_key(Instant /*now*/, KeyNumber later) {
    switch_to(later);
}

void KeyStore::hear_wrap(Instant /*now*/, KeyNumber later, const KeyWrap& wrap) {
    if (unwrap(later, wrap)) {
        switch_to(later);
    }
}

KeyNumber KeyStore::saved_number() const {
    return writes_.is_durable(key_write_) ? number() : saved_before_;
}

void KeyStore::switch_to(KeyNumber later) {
    saved_before_ = saved_number();
    forget_before(later);
    BitWriter record;
    record.number(later);
    record.raw(wrap_key(config_.credentials.value().own, later, keys().at(later)));
    key_write_ = writes_.put(key_record, std::move(record).take());

    for (; !pages_.empty() && pages_.begin()->first < later; pages_.erase(pages_.begin())) {
        for (const auto& [page, bytes] : pages_.begin()->second.signed_pages) {
            writes_.erase(record_of(pages_.begin()->first, page));
            gossip_store_.retire(notice_key_of(page));
        }
    }
    for (const auto& [page, bytes] : pages_[later].signed_pages) {
        gossip_store_.post({notice_key_of(page), later, bytes});
    }
    while (!handed_on_in(gossip_store_, later).empty()) {
        gossip_store_.retire(NoticeKey{handed_on_in(gossip_store_, later).front().first});
    }
    next_ = next_ > later ? next_ : std::nullopt;
    heard_of_later_key_.reset();
    news_ = true;
}

std::optional<KeyWrap> KeyStore::wrap_for(NodeId node) const {
    const auto held = pages_.find(number());
    if (held == pages_.end() || !held->second.wraps.contains(node)) {
        return std::nullopt;
    }
    return held->second.wraps.at(node);
}

}  // namespace emberline
