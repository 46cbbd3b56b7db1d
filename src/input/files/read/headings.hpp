#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

/// What vendors call their columns, as heading_key() gives them. In each list the best comes first.
namespace comove::headings {

/// Where a vendor has several times, the one by which it orders its rows.
inline constexpr auto kTime = std::to_array<std::string_view>({"tsrecv",
                                                               "siptimestamp",
                                                               "transactiontime",
                                                               "ts",
                                                               "timestamp",
                                                               "datetime",
                                                               "timem",
                                                               "time",
                                                               "windowstart",
                                                               "opentime",
                                                               "quotetime",
                                                               "tsevent",
                                                               "eventtime",
                                                               "participanttimestamp",
                                                               "localtimestamp",
                                                               "timestamputc",
                                                               "datetimeutc",
                                                               "timeutc",
                                                               "utctime",
                                                               "gmttime",
                                                               "timegmt",
                                                               "dateutc",
                                                               "closetime",
                                                               "unixtime",
                                                               "epoch",
                                                               "date",
                                                               "tradedate",
                                                               "observationdate",
                                                               "localtime",
                                                               "dt",
                                                               "t"});

inline constexpr auto kDate =
    std::to_array<std::string_view>({"date", "tradedate", "dtyyyymmdd", "day"});

inline constexpr auto kSymbol = std::to_array<std::string_view>(
    {"symbol", "ticker", "sym", "symroot", "instrument", "ric", "security", "stock", "pair",
     "rawsymbol", "tradingsymbol", "isin", "instrumentid", "s"});

/// Cells, not headings: what else is written under "s", which is a side or a status too.
inline constexpr auto kNoSymbol =
    std::to_array<std::string_view>({"ok", "nodata", "buy", "sell", "bid", "ask"});

/// What stands in the time's column beside a row of symbols, apart from kSymbol.
inline constexpr auto kSymbolRow = std::to_array<std::string_view>({"symbols", "tickers", "code"});

/// Cells that describe a column and do not name it: currencies, markets and units.
inline constexpr auto kTrait = std::to_array<std::string_view>(
    {"usd", "eur", "gbp", "gbx", "jpy", "chf",  "cad",  "aud",    "nzd",    "hkd",   "sgd",
     "inr", "cny", "krw", "twd", "sek", "nok",  "dkk",  "pln",    "czk",    "huf",   "rub",
     "try", "ils", "zar", "brl", "mxn", "usdt", "nyse", "nasdaq", "lse",    "xetra", "us",
     "uk",  "gb",  "jp",  "de",  "fr",  "cn",   "hk",   "points", "percent"});

inline constexpr auto kSuffix = std::to_array<std::string_view>({"symsuffix"});

/// The national best comes before one venue's own.
inline constexpr auto kBid = std::to_array<std::string_view>(
    {"bestbidprice", "bestbid", "bid", "bidprice", "bidpx00", "bidpx", "bids0price", "bidprice1",
     "bid1", "bidclose", "closebid", "bp"});

inline constexpr auto kAsk = std::to_array<std::string_view>(
    {"bestofferprice", "bestaskprice", "bestask", "bestoffer", "ask", "askprice", "offerprice",
     "offer", "askpx00", "askpx", "asks0price", "askprice1", "ask1", "askclose", "closeask", "ofr",
     "ap"});

/// A close that takes splits and dividends into account. It comes before any other single price.
inline constexpr auto kAdjusted = std::to_array<std::string_view>(
    {"adjclose", "adjustedclose", "closeadj", "closeadjusted", "adjcloseprice",
     "adjustedcloseprice", "adjprice", "adjustedprice", "adjusted"});

inline constexpr auto kClose = std::to_array<std::string_view>({"close", "pxlast"});

inline constexpr auto kPrice =
    std::to_array<std::string_view>({"mid", "midprice", "price", "last", "lastprice", "ltp",
                                     "tradeprice", "close", "closeprice", "closelast", "pxlast"});

/// How many new shares a row's split gives for one.
inline constexpr auto kSplit =
    std::to_array<std::string_view>({"splitratio", "splitfactor", "splitcoefficient", "stocksplits",
                                     "stocksplit", "split", "splits"});
/// Cells, not headings: what else is written under "split".
inline constexpr auto kDataSet = std::to_array<std::string_view>(
    {"train", "training", "dev", "val", "valid", "validation", "test", "testing", "holdout"});

/// Whose quote a row is.
inline constexpr auto kVenue =
    std::to_array<std::string_view>({"exchange", "venue", "ex", "exch", "publisherid", "exchangeid",
                                     "exchangecode", "venueid", "mic", "marketcenter"});

/// A file that names a venue for each side has already chosen the best of each.
inline constexpr auto kSideVenue = std::to_array<std::string_view>(
    {"bestbidexchange", "bestbidex", "bidexchange", "bidex", "bidvenue", "bidpb00", "bx"});

/// Cells, not headings: how trades say which side began them.
inline constexpr auto kAggressor = std::to_array<std::string_view>(
    {"buy", "sell", "b", "s", "a", "n", "unknown", "true", "false", "atbid", "atask", "买", "卖"});
/// Parts of the headings under which any cell says so.
inline constexpr auto kAggressorParts = std::to_array<std::string_view>(
    {"aggress", "initiat", "takerside", "buyermaker", "buysell", "isbuy"});

/// Columns that say so by which of them is not 0.
inline constexpr auto kSideVolume =
    std::to_array<std::string_view>({"bidvolume", "askvolume", "buyvolume", "sellvolume"});

/// The conditions of a sale or a quote, which are words that change within a symbol.
inline constexpr auto kCondition = std::to_array<std::string_view>(
    {"cond", "condition", "conditions", "salecondition", "saleconditions", "tradecondition",
     "tradeconditions", "quotecondition"});

/// Parts of the headings of dates that are not the row's own.
inline constexpr auto kOtherDateParts = std::to_array<std::string_view>(
    {"expir", "expdate", "matur", "settle", "valuedate", "deliver"});

/// The keys of folders that divide a table by time, apart from kTime.
inline constexpr auto kPeriod = std::to_array<std::string_view>(
    {"year", "quarter", "month", "week", "day", "hour", "minute", "ds", "yyyy", "mm", "dd", "hh"});

/// Remarks and row numbers, which a wide table may have beside its prices.
inline constexpr auto kRemark =
    std::to_array<std::string_view>({"remark", "remarks", "note", "notes", "comment", "comments",
                                     "weekday", "id", "unnamed0", "indexlevel0"});

/// The words of which the headings of one instrument's fields are made, as in "bidopen".
inline constexpr auto kFieldWords = std::to_array<std::string_view>(
    {"bid",    "ask",    "offer",    "mid",    "open",     "high",   "low",  "close",
     "last",   "price",  "px",       "adj",    "adjusted", "volume", "vol",  "size",
     "qty",    "tick",   "spread",   "vwap",   "settle",   "value",  "rate", "nav",
     "change", "return", "turnover", "trades", "count",    "amount", "buy",  "sell"});

/// Columns that are never symbols, and are not needed.
inline constexpr auto kOther = std::to_array<std::string_view>(
    {"open", "high", "low", "volume", "size", "qty", "quantity", "vwap", "bidsize", "asksize",
     "exchange", "dividends", "split", "splits", "splitratio", "splitfactor", "splitcoefficient",
     "stocksplit", "stocksplits"});

}  // namespace comove::headings

namespace comove {

using Keys = std::span<const std::string_view>;

inline bool is_among(std::string_view key, std::initializer_list<Keys> lists) {
  return std::ranges::any_of(lists, [&](Keys list) { return std::ranges::count(list, key) != 0; });
}

}  // namespace comove
