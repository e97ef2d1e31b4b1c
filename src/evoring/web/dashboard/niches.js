// The map of niches. It is a canvas with a pixel for each cell, as a grid may have 100,000.

const MAP_SIDE = 320; // a longer side has several cells to a pixel
const MAP_COLOURS = [[59, 28, 110], [44, 110, 150], [50, 175, 125], [245, 220, 50]]; // from worst to best, as in style.css

function mapColour(share) {
  const place = share * (MAP_COLOURS.length - 1);
  const [from, to] = [MAP_COLOURS[Math.floor(place)], MAP_COLOURS[Math.ceil(place)]];
  return [...from.map((channel, at) => channel + (place % 1) * (to[at] - channel)), 255];
}

// The members come best first. Gives the function that finds the member under the pointer.
function drawNiches(members, grid, objective, picked) {
  const sides = ["across", "up"].map((name, usual) => {
    const id = `niches-${name}`;
    byId(id).hidden = grid.length < 3;
    return Number(offer(id, grid.map((_, side) => [side, `Side ${side} ${name}`]), usual) ?? usual);
  });
  const cells = sides.map((side) => grid[side] ?? 1);
  const [width, height] = cells.map((length) => Math.min(length, MAP_SIDE));
  const pixelOf = ({ niche }) =>
    Math.floor((niche[sides[0]] * width) / cells[0]) + width * (height - 1 - Math.floor(((niche[sides[1]] ?? 0) * height) / cells[1]));
  const [shown, image] = [new Map(members.toReversed().map((each) => [pixelOf(each), each])), new ImageData(width, height)];
  const levels = distinct([...shown.values()].map((each) => each.fitness)).sort((one, other) => objective.sign * (one - other));
  const colours = new Map(levels.map((level, at) => [level, mapColour(levels.length > 1 ? at / (levels.length - 1) : 1)]));
  for (const [pixel, { fitness }] of shown) image.data.set(colours.get(fitness), 4 * pixel);
  Object.assign(byId("niches"), { width, height }).getContext("2d").putImageData(image, 0, 0);
  const centre = (pixel) => [`${(100 * ((pixel % width) + 0.5)) / width}%`, `${(100 * (Math.floor(pixel / width) + 0.5)) / height}%`];
  show("niches-marks", picked.map((each, at) => each?.niche?.length > 0 && pickMark(at, ...centre(pixelOf(each)))));
  for (const [at, id] of ["niches-x", "niches-y"].entries()) {
    show(id, at < grid.length && ["0", `side ${sides[at]}`, count(cells[at] - 1)].map((text) => html("span", {}, text)));
  }
  show("niches-scale", levels.length > 0 && [0, levels.length >> 1, levels.length - 1].map((at) => html("span", {}, significant(levels[at], 4))));
  const total = grid.reduce((product, side) => product * side);
  show(
    "niches-note",
    `${count(members.length)} of ${counted(total, "cell")} are filled (${percent(members.length / total)}). Colours go by rank in ${objective.name}; yellow is best.`,
    width * height < total && " Each spot stands for several cells, and shows their best.",
  );
  return ({ clientX, clientY }) => {
    const box = byId("niches").getBoundingClientRect();
    const place = (share, size) => Math.max(0, Math.min(size - 1, Math.floor(share * size)));
    return shown.get(place((clientX - box.left) / box.width, width) + width * place((clientY - box.top) / box.height, height));
  };
}
