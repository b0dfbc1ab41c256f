#include "core/service/admin/key_store.h"

#include <fmt/core.h>

#include "core/base/bits.h"
#include "core/disk/records.h"
#include "core/replica/view/pulse.h"
#include "core/service/admin/key_wrap.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// By then a node whose key is right has mostly seen its order work.
constexpr Duration other_history_borne = 30s;
constexpr Duration other_history_remembered = 3min;
// The call may have been a replay, and its neighbours' key the only one there is.
constexpr Duration history_sought_for = 1min;
// An order that works has moved by then, though it is idle.
constexpr Duration own_order_awaited = ordering::pulse_gap + 20s;

constexpr const char* key_record = "authority/key";
constexpr std::string_view page_prefix = "authority/page/";

std::string record_of(KeyNumber number, std::size_t page) {
    return fmt::format("{}{}/{}", page_prefix, number, page);
}

NoticeKey notice_key_of(std::size_t page) {
    return {.topic = Topic::key_page, .detail = page};
}

}  // namespace

KeyStore::KeyStore(const NodeConfig& config, const Records& records, WriteQueue& writes,
                   GossipStore& gossip_store)
    : KeyFeed(config), config_(config), writes_(writes), gossip_store_(gossip_store) {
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
    BitReader in{record_at(records, key_record)};
    const auto saved = static_cast<KeyNumber>(in.number_up_to(~KeyNumber{0}));
    KeyWrap wrap{};
    std::ranges::copy(in.raw(wrap.size()), wrap.begin());
    if (unwrap(saved, wrap)) {
        forget_before(saved);
    }
}

std::optional<MeshKey> KeyStore::open(KeyNumber wrapped, const KeyWrap& wrap) const {
    std::optional<MeshKey> key = unwrap_key(config_.credentials.own, wrapped, wrap);
    for (const auto* others : {&config_.credentials.generation_keys, &config_.credentials.group_keys}) {
        for (const NodeKey& own : *others) {
            key = key ? key : unwrap_key(own, wrapped, wrap);
        }
    }
    return key;
}

std::optional<MeshKey> KeyStore::open_later(KeyNumber later, const KeyWrap& wrap) const {
    return later > number() ? open(later, wrap) : std::nullopt;
}

bool KeyStore::unwrap(KeyNumber later, const KeyWrap& wrap) {
    const std::optional<MeshKey> key = open_later(later, wrap);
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
    if (!lacks(page) || !is_order_of(config_.credentials.authority, signed_page)) {
        return false;
    }
    Pages& held = pages_[page.number];
    held.add(page, signed_page);
    if (page.number == number()) {
        gossip_store_.post({notice_key_of(page.page), page.number, held.signed_pages.at(page.page)});
    } else if (held.signed_pages.size() == page.pages) {
        // No sooner, or part of the mesh could move to a key for which the rest never get their wraps.
        next_ = std::max(next_.value_or(0), page.number);
        if (const std::optional<KeyWrap> own = held.wrap_for(config_.id)) {
            unwrap(page.number, *own);
        }
    }
    news_ = true;
    return true;
}

void KeyStore::add_page(const KeyPage& page, ByteView signed_page) {
    // Its log may still be filling with what was given up.
    const bool is_leaving = sought_ && view_ == sought_->left && page.number > number();
    if (!(is_leaving && is_provisional_) && keep(page, signed_page)) {
        writes_.put(record_of(page.number, page.page), {signed_page.begin(), signed_page.end()});
    }
}

void KeyStore::hear(const Notice& notice) {
    const std::optional<KeyPage> page = read_order_as<KeyPage>(notice.body);
    if (page && page->number == number() && notice.version == number() &&
        notice.key == notice_key_of(page->page)) {
        add_page(*page, notice.body);
    }
}

void KeyStore::switch_to_next() {
    if (next_ && keys().contains(*next_)) {
        switch_to(*next_);
    }
}

bool KeyStore::take_key(KeyNumber later, std::uint32_t short_name, std::span<const Bytes> signed_pages) {
    if (later == number()) {
        if (short_name_of_key(keys().at(later)) != short_name) {
            return false;
        }
        // It may have had the key from an answer, and only the pages let it pass that on.
        for (const Bytes& bytes : signed_pages) {
            add_page(read_order_as<KeyPage>(bytes).value(), bytes);
        }
        const std::map<std::size_t, Bytes>& held = pages_[later].signed_pages;
        return later == 0 ||
               (!held.empty() && held.size() == read_order_as<KeyPage>(held.begin()->second).value().pages);
    }
    Pages given;
    std::size_t pages = 1;
    for (const Bytes& bytes : signed_pages) {
        const KeyPage page = read_order_as<KeyPage>(bytes).value();
        given.add(page, bytes);
        pages = page.pages;
    }
    const std::optional<KeyWrap> wrap = given.wrap_for(config_.id);
    const std::optional<MeshKey> key = wrap ? open_later(later, *wrap) : std::nullopt;
    if (!key || short_name_of_key(*key) != short_name || given.signed_pages.size() != pages) {
        return false;
    }
    drop_pages_before(~KeyNumber{0});
    next_.reset();
    add_key(later, *key);
    switch_to(later);
    for (const auto& [place, bytes] : given.signed_pages) {
        add_page(read_order_as<KeyPage>(bytes).value(), bytes);
    }
    return true;
}

void KeyStore::hear_key(Instant /*now*/, KeyNumber later) {
    switch_to(later);
}

void KeyStore::hear_answer(Instant now, const KeyAnswer& answer) {
    const OfferedWrap& offered = answer.wraps.at(config_.id);
    const std::optional<MeshKey> key = open_later(answer.number, offered.wrap);
    if (!key || offered != tagged_wrap(*key, answer, config_.id)) {
        return;
    }
    const bool may_be_of_those_left = sought_ && now < sought_->until && !answer.order_works;
    // A stray's history can lead through this node's view, if this card is as old as the drill.
    const bool may_be_a_strays = !answer.order_works && may_have_mesh_near_(now);
    if (may_be_of_those_left || may_be_a_strays ||
        (are_two_sittings(offered.sitting, sitting_) && !gives_way_to(now, answer))) {
        return;
    }
    add_key(answer.number, *key);
    switch_to(answer.number);
}

// The sender's history does not lead through this node's view. As with logs, the mesh is the side whose order
// works without the other.
bool KeyStore::gives_way_to(Instant now, const KeyAnswer& answer) {
    if (order_works_ || !answer.order_works) {
        return false;
    }
    prolong(outdone_, now);
    return is_provisional_ || now - outdone_.value().first >= own_order_awaited;
}

void KeyStore::prolong(std::optional<Spell>& spell, Instant now) {
    spell = {spell && now < spell->last + other_history_remembered ? spell->first : now, now};
}

KeyNumber KeyStore::saved_number() const {
    return writes_.is_durable(key_write_) ? number() : saved_before_;
}

void KeyStore::switch_to(KeyNumber later) {
    saved_before_ = saved_number();
    forget_before(later);
    BitWriter record;
    record.number(later);
    record.raw(wrap_key(config_.credentials.own, later, keys().at(later)));
    key_write_ = writes_.put(key_record, std::move(record).take());

    drop_pages_before(later);
    for (const auto& [page, bytes] : pages_[later].signed_pages) {
        gossip_store_.post({notice_key_of(page), later, bytes});
    }
    next_ = next_ > later ? next_ : std::nullopt;
    heard_of_later_key_.reset();
    other_history_.reset();
    news_ = true;
}

void KeyStore::drop_pages_before(KeyNumber limit) {
    for (; !pages_.empty() && pages_.begin()->first < limit; pages_.erase(pages_.begin())) {
        for (const auto& [page, bytes] : pages_.begin()->second.signed_pages) {
            writes_.erase(record_of(pages_.begin()->first, page));
            gossip_store_.retire(notice_key_of(page));
        }
    }
}

void KeyStore::follow_view(ViewNumber view, bool is_provisional) {
    view_ = view;
    is_provisional_ = is_provisional;
}

void KeyStore::follow_order(SittingName sitting, bool order_works) {
    sitting_ = sitting;
    order_works_ = order_works;
    if (order_works) {
        outdone_.reset();
    }
}

bool KeyStore::has_key_on_trial() const {
    return is_provisional_ && number() > config_.orders.key_number;
}

void KeyStore::hear_of_working_key(Instant now, KeyNumber other) {
    // A key with a greater number comes in an answer.
    if (order_works_ || other > number()) {
        return;
    }
    prolong(other_history_, now);
    if (has_key_on_trial() && hears_other_history(now)) {
        sought_ = {now + history_sought_for, view_};
        go_back();
    }
}

bool KeyStore::hears_other_history(Instant now) const {
    return other_history_ && other_history_->last - other_history_->first >= other_history_borne &&
           now < other_history_->last + other_history_remembered;
}

void KeyStore::go_back() {
    take_keys_of(config_);
    saved_before_ = number();
    writes_.erase(key_record);
    drop_pages_before(~KeyNumber{0});
    next_.reset();
    other_history_.reset();
    news_ = true;
}

std::optional<KeyWrap> KeyStore::wrap_for(NodeId node) const {
    const auto held = pages_.find(number());
    return held == pages_.end() ? std::nullopt : held->second.wrap_for(node);
}

void KeyStore::Pages::add(const KeyPage& page, ByteView signed_page) {
    signed_pages[page.page] = {signed_page.begin(), signed_page.end()};
    wraps.insert(page.wraps.begin(), page.wraps.end());
    for (const auto& [node, bits] : page.group_bits) {
        group_wraps.emplace(IdGroup::around(node, bits), page.wraps.at(node));
    }
}

// A group's wrap is of no use to a unit that was added later, but gives nothing away either.
std::optional<KeyWrap> KeyStore::Pages::wrap_for(NodeId node) const {
    if (wraps.contains(node)) {
        return wraps.at(node);
    }
    for (unsigned bits = 1; bits <= IdGroup::bits_max; ++bits) {
        if (const auto shared = group_wraps.find(IdGroup::around(node, bits)); shared != group_wraps.end()) {
            return shared->second;
        }
    }
    return std::nullopt;
}

}  // namespace emberline
