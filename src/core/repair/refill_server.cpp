#include "core/repair/refill_server.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

// Deep in a healed region, a neighbour's one report must last until the entries arrive here.
constexpr Duration client_lifetime = 10s;
constexpr std::size_t clients_max = 24;
// The share of our frames that reach a neighbour.
constexpr double sent_worth = 0.6;
// Each frame that we overhear stands for the others that we do not, and that the neighbour may.
constexpr double overheard_worth = 2.3;
constexpr double surplus_min = 0.3;
// So many neighbours may answer one report at once. A block that lacks fewer symbols gets only some of them.
constexpr double rival_servers = 6;
// Most symbols mix what all clients lack. The rest suit one alone, whose log may end before the others' do.
constexpr double shared_symbol_chance = 0.8;

}  // namespace

void RefillServer::hear_wants(Instant now, NodeId neighbour, const Wants& wants) {
    clients_.erase(neighbour);
    reconsider();
    if (wants.blocks.empty()) {
        return;
    }
    if (clients_.size() == clients_max) {
        clients_.erase(
            std::ranges::min_element(clients_, {}, [](const auto& item) { return item.second.heard; }));
    }
    Client& client = clients_[neighbour] = {.wants = wants, .heard = now};
    for (const BlockWant& want : wants.blocks) {
        client.deficits.push_back(static_cast<double>(want.deficit));
    }
}

void RefillServer::overhear(NodeId sender, BlockNumber block, Layer layer) {
    discount(sender, block, layer, overheard_worth);
}

void RefillServer::doubt(NodeId neighbour) {
    if (const auto found = clients_.find(neighbour); found != clients_.end()) {
        Client& client = found->second;
        for (std::size_t place = 0; place < client.deficits.size(); ++place) {
            client.deficits[place] = client.wants.blocks[place].deficit > 0 ? 1 : 0;
        }
        reconsider();
    }
}

void RefillServer::discount(NodeId sender, BlockNumber block, Layer layer, double symbols) {
    for (auto& [node, client] : clients_) {
        const std::size_t place = block - client.wants.first_block();
        if (node != sender && place < client.deficits.size() && client.wants.blocks[place].layer == layer) {
            client.deficits[place] -= symbols;
            reconsider();
        }
    }
}

bool RefillServer::has_offer(Instant now) {
    if (!offers_) {
        std::erase_if(clients_, [&](const auto& item) { return now - item.second.heard > client_lifetime; });
        offers_ = find_offers();
    }
    return !offers_->empty();
}

std::vector<RefillServer::Offer> RefillServer::find_offers() const {
    std::vector<Offer> offers;
    for (const auto& [node, client] : clients_) {
        for (std::size_t place = 0; place < client.deficits.size(); ++place) {
            if (client.deficits[place] < surplus_min) {
                continue;
            }
            const BlockNumber block = client.wants.first_block() + place;
            Offer offer{block, client.wants.blocks[place].layer, columns_in(block, client.wants.range)};
            const std::size_t we_lack = offer.columns.count() - symbols_held(offer);
            offer.surplus = client.deficits[place] - static_cast<double>(we_lack);
            if (offer.surplus >= surplus_min) {
                offers.push_back(offer);
            }
        }
    }
    std::ranges::sort(offers, {}, [](const Offer& one) {
        return std::tuple{one.block, one.layer, -one.surplus, one.columns.to_ulong()};
    });
    return offers;
}

const Combination* RefillServer::partial_row(const Offer& offer, Column column) const {
    const RefillBlock* block = fetcher_.block(offer.block);
    if (block == nullptr || block->layer() != offer.layer) {
        return nullptr;
    }
    const auto row = block->rows().find(column);
    return row == block->rows().end() ? nullptr : &row->second;
}

std::size_t RefillServer::symbols_held(const Offer& offer) const {
    std::size_t held = 0;
    for (Column column = 0; column < block_entries; ++column) {
        if (offer.columns[column] &&
            (log_.has_entry(index_of(offer.block, column)) || partial_row(offer, column) != nullptr)) {
            ++held;
        }
    }
    return held;
}

RefillServer::Offer RefillServer::draw_offer(const std::vector<Offer>& offers) {
    const auto same_symbols = [](const Offer& one, const Offer& other) {
        return one.block == other.block && one.layer == other.layer;
    };
    // The first offer of each block and layer is to the client that lacks most.
    Offer drawn = offers.front();
    for (std::size_t i = 0; i < offers.size(); ++i) {
        if ((i == 0 || !same_symbols(offers[i - 1], offers[i])) &&
            random_.chance(offers[i].surplus / rival_servers)) {
            drawn = offers[i];
            break;
        }
    }
    if (random_.chance(shared_symbol_chance)) {
        for (const Offer& other : offers) {
            drawn.columns |= same_symbols(drawn, other) ? other.columns : EntrySet{};
        }
    }
    return drawn;
}

RefillSymbol RefillServer::take_symbol() {
    const Offer offer = draw_offer(offers_ ? *offers_ : find_offers());
    RefillSymbol symbol{offer.block, offer.layer};
    for (Column column = 0; column < block_entries; ++column) {
        if (!offer.columns[column]) {
            continue;
        }
        if (const Combination* row = partial_row(offer, column); row != nullptr) {
            mix_in(symbol.combination, *row, random_);
        } else if (const auto logged = logged_symbol(log_, index_of(offer.block, column), offer.layer)) {
            mix_in(symbol.combination, *logged, random_);
        }
    }
    discount(no_node, offer.block, offer.layer, sent_worth);
    return symbol;
}

}  // namespace emberline
